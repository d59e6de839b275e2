-- Fills the tables of tests/cluster/tpch/schema.sql in DuckDB, with the row counts and value distributions of the TPC-H
-- specification at the scale factor in the variable `scale`. This is not the benchmark's generator.
CREATE OR REPLACE MACRO scaled(row_count) AS (row_count * getvariable('scale'))::bigint;
CREATE OR REPLACE MACRO draw(seed, stream, bound) AS (hash(hash(seed) + stream::hugeint) % bound::ubigint)::integer;
CREATE OR REPLACE MACRO pick(seed, stream, words) AS
  string_split(words, ',')[1 + draw(seed, stream, len(string_split(words, ',')))];
CREATE OR REPLACE MACRO word(seed, stream) AS pick(seed, stream,
  'furiously,quickly,carefully,blithely,slyly,final,regular,express,special,pending,ironic,even,bold,silent,unusual,'
  || 'packages,requests,accounts,deposits,foxes,ideas,theodolites,pinto beans,instructions,dependencies,excuses,'
  || 'platelets,asymptotes,sleep,wake,are,cajole,haggle,nag,use,boost,above,across,after,against,along,among,the');
CREATE OR REPLACE MACRO phrase(seed, stream) AS
  concat_ws(' ', word(seed, stream), word(seed, stream + 1), word(seed, stream + 2), word(seed, stream + 3));
CREATE OR REPLACE MACRO remark(seed, size) AS
  rtrim(left(concat_ws(' ', phrase(seed, 100), phrase(seed, 104), phrase(seed, 108)), size // 4 + draw(seed, 99, size * 3 // 4)));
CREATE OR REPLACE MACRO color(seed, stream) AS
  CASE draw(seed, stream, 92) WHEN 0 THEN 'green' WHEN 1 THEN 'forest' ELSE left(md5(draw(seed, stream, 92)::text), 6) END;
CREATE OR REPLACE MACRO address(seed) AS left(md5(seed::text), 10 + draw(seed, 1, 23));
CREATE OR REPLACE MACRO phone(seed) AS
  concat_ws('-', 10 + draw(seed, 2, 25), 100 + draw(seed, 3, 900), 100 + draw(seed, 4, 900), 1000 + draw(seed, 5, 9000));
CREATE OR REPLACE MACRO supplier_of(part, choice) AS
  (part + choice * (scaled(10000) // 4 + (part - 1) // scaled(10000))) % scaled(10000) + 1;
CREATE OR REPLACE MACRO order_key(i) AS i // 8 * 32 + i % 8 + 1;
CREATE OR REPLACE MACRO order_date(i) AS date '1992-01-01' + draw(i, 10, 2406);

INSERT INTO region SELECT i, ['AFRICA', 'AMERICA', 'ASIA', 'EUROPE', 'MIDDLE EAST'][i + 1] FROM range(5) numbers(i);
INSERT INTO nation
SELECT i, string_split('ALGERIA,ARGENTINA,CHINA,FRANCE,EGYPT,ETHIOPIA,BRAZIL,INDIA,GERMANY,IRAN,KENYA,CANADA,INDONESIA,'
  || 'ROMANIA,IRAQ,MOROCCO,PERU,JAPAN,RUSSIA,JORDAN,MOZAMBIQUE,UNITED STATES,VIETNAM,UNITED KINGDOM,SAUDI ARABIA', ',')[i + 1],
  i % 5
FROM range(25) numbers(i);
INSERT INTO supplier
SELECT i, printf('Supplier#%09d', i), address(i), draw(i, 2, 25), phone(i), draw(i, 6, 1099999) / 100 - 999.99,
  CASE draw(i, 7, 2000) WHEN 0 THEN 'Customer filed Complaints' ELSE remark(i, 100) END
FROM range(1, scaled(10000) + 1) numbers(i);
INSERT INTO part
SELECT i, concat_ws(' ', color(i, 20), color(i, 21), color(i, 22), color(i, 23), color(i, 24)),
  'Manufacturer#' || 1 + draw(i, 25, 5), concat('Brand#', 1 + draw(i, 25, 5), 1 + draw(i, 26, 5)),
  concat_ws(' ', pick(i, 27, 'STANDARD,SMALL,MEDIUM,LARGE,ECONOMY,PROMO'),
    pick(i, 28, 'ANODIZED,BURNISHED,PLATED,POLISHED,BRUSHED'), pick(i, 29, 'TIN,NICKEL,BRASS,STEEL,COPPER')),
  1 + draw(i, 30, 50), pick(i, 31, 'SM,LG,MED,JUMBO,WRAP') || ' ' || pick(i, 32, 'CASE,BOX,BAG,JAR,PKG,PACK,CAN,DRUM')
FROM range(1, scaled(200000) + 1) numbers(i);
INSERT INTO partsupp
SELECT i // 4, supplier_of(i // 4, i % 4), 1 + draw(i, 33, 9999), 1 + draw(i, 34, 99901) / 100
FROM range(4, 4 * scaled(200000) + 4) numbers(i) ORDER BY 1, 2;
INSERT INTO customer
SELECT i, printf('Customer#%09d', i), address(-i), draw(-i, 2, 25), phone(-i), draw(i, 35, 1099999) / 100 - 999.99,
  pick(i, 36, 'AUTOMOBILE,BUILDING,FURNITURE,MACHINERY,HOUSEHOLD'), remark(-i, 116)
FROM range(1, scaled(150000) + 1) numbers(i);
-- A third of the customers have no order.
INSERT INTO orders
SELECT order_key(i), draw(i, 11, scaled(50000)) * 3 + 1 + draw(i, 12, 2),
  CASE WHEN order_date(i) < date '1995-03-01' THEN 'F' WHEN order_date(i) < date '1995-05-01' THEN 'P' ELSE 'O' END,
  850 + draw(i, 13, 45000000) / 100, order_date(i), pick(i, 14, '1-URGENT,2-HIGH,3-MEDIUM,4-NOT SPECIFIED,5-LOW'), 0,
  remark(i, 78)
FROM range(scaled(1500000)) numbers(i) ORDER BY 1;
INSERT INTO lineitem
SELECT order_key(i // 7), i % 7 + 1, part, supplier_of(part, draw(i, 41, 4)), quantity,
  quantity * (90000 + part // 10 % 20001 + 100 * (part % 1000)) / 100, draw(i, 42, 11) / 100, draw(i, 43, 9) / 100,
  CASE WHEN received <= date '1995-06-17' THEN pick(i, 44, 'R,A') ELSE 'N' END,
  CASE WHEN shipped > date '1995-06-17' THEN 'O' ELSE 'F' END, shipped, order_date(i // 7) + 30 + draw(i, 45, 61), received,
  pick(i, 46, 'DELIVER IN PERSON,COLLECT COD,NONE,TAKE BACK RETURN'), pick(i, 47, 'REG AIR,AIR,RAIL,SHIP,TRUCK,MAIL,FOB')
FROM (SELECT i, 1 + draw(i, 48, scaled(200000)) AS part, 1 + draw(i, 49, 50) AS quantity,
        order_date(i // 7) + 1 + draw(i, 50, 121) AS shipped, shipped + 1 + draw(i, 51, 30) AS received
      FROM range(7 * scaled(1500000)) numbers(i) WHERE i % 7 <= draw(i // 7, 15, 7))
ORDER BY 1, 2;
