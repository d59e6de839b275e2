-- Fills the tables of schema.sql on PostgreSQL. The domains are a subset of TPC-H's, so that each query has rows.
SELECT setseed(0.5);
CREATE FUNCTION draw(bound int) RETURNS int VOLATILE RETURN floor(random() * bound);
CREATE FUNCTION pick(VARIADIC words text[]) RETURNS text VOLATILE RETURN words[1 + draw(cardinality(words))];

INSERT INTO region VALUES (0, 'AMERICA'), (1, 'ASIA'), (2, 'EUROPE');
INSERT INTO nation VALUES (0, 'BRAZIL', 0), (1, 'CANADA', 0), (2, 'JAPAN', 1), (3, 'FRANCE', 2), (4, 'GERMANY', 2);
INSERT INTO supplier
SELECT i, 'Supplier#' || i, 'Street ' || draw(99), i % 5, '10-' || draw(9999), draw(1000000) / 100.0,
       pick('reliable', 'punctual', 'new', 'Customer filed Complaints')
FROM generate_series(0, 39) i;
INSERT INTO part
SELECT i, pick('forest', 'navy') || pick(' green', ' ivory'), 'Manufacturer#' || draw(5), pick('Brand#12', 'Brand#23', 'Brand#34'),
       pick('ECONOMY', 'PROMO', 'MEDIUM') || pick(' ANODIZED', ' POLISHED') || pick(' STEEL', ' BRASS'), 1 + draw(15),
       pick('SM', 'MED', 'LG') || pick(' BOX', ' CASE')
FROM generate_series(0, 299) i;
INSERT INTO partsupp
SELECT p_partkey, (p_partkey + 7 * i) % 40, draw(9999), draw(100000) / 100.0 FROM part, generate_series(0, 3) i;
INSERT INTO customer
SELECT i, 'Customer#' || i, 'Avenue ' || draw(99), draw(5), 10 + draw(25) || '-555', draw(1100000) / 100.0 - 999,
       pick('BUILDING', 'MACHINERY'), 'note ' || draw(9)
FROM generate_series(0, 299) i;
INSERT INTO orders
SELECT i, draw(200), pick('F', 'O'), draw(50000000) / 100.0, date '1992-01-01' + draw(2400),
       pick('1-URGENT', '2-HIGH', '5-LOW'), 0, pick('plain', 'late', 'special gift requests')
FROM generate_series(0, 2999) i;
INSERT INTO lineitem
SELECT o_orderkey, line, part, (part + 7 * draw(4)) % 40, 1 + draw(50), draw(10000000) / 100.0, draw(11) / 100.0,
       draw(9) / 100.0, pick('A', 'N', 'R'), pick('F', 'O'), shipped, o_orderdate + 30 + draw(61), shipped + 1 + draw(30),
       pick('DELIVER IN PERSON', 'NONE'), pick('AIR', 'MAIL', 'SHIP')
FROM (SELECT *, draw(300) AS part, o_orderdate + 1 + draw(121) AS shipped
      FROM orders, generate_series(0, o_orderkey % 7) line) lines;
