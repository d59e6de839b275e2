CREATE TABLE orders (id int PRIMARY KEY, customer text, region varchar(4) NOT NULL, amount numeric(8,2), weight real, placed date, quantity smallint, code char(3));
INSERT INTO orders VALUES (1, 'ann', 'EU', 10.50, 0.5, '2024-01-01', 3, 'a'), (2, 'bob', 'EU', 20, 1.5, '2024-01-02', 1, 'b'), (3, NULL, 'US', NULL, NULL, NULL, NULL, NULL), (4, 'ann', 'US', 5.25, 0.1, '2024-02-01', 3, 'a'), (5, 'anna', 'AS', -1, 2, '2023-12-31', 7, 'c'), (-6, '', 'EU', 10.5, 0.1, '2024-01-01', 2, 'b');
CREATE INDEX ON orders (customer, placed);
CREATE INDEX ON orders (amount DESC);
CREATE INDEX ON orders (weight);
CREATE INDEX ON orders (code);

-- Names.
SELECT * FROM orders;
SELECT o.*, o.id AS again FROM public.orders AS o WHERE o.id = 1;
SELECT public.orders.id FROM orders WHERE orders.id = 1;
SELECT FROM orders;
SELECT orders.id FROM orders o; -- error 42P01
SELECT missing FROM orders; -- error 42703
SELECT * FROM missing; -- error 42P01
SELECT * FROM orders_pkey; -- error 42809

-- Keys and ranges.
SELECT id FROM orders WHERE id = 7;
SELECT id FROM orders WHERE id = NULL;
SELECT id FROM orders WHERE 2 = id AND region = 'US';
SELECT id FROM orders WHERE id = 1 AND id = 2;
SELECT id FROM orders WHERE id = 10000000000 OR id = 2;
SELECT id FROM orders WHERE id = 1.0 OR id = 2.5;
SELECT id FROM orders WHERE id IN (5, 1, 5, NULL, 9) ORDER BY id DESC;
SELECT id FROM orders WHERE id > -6 AND 4 >= id ORDER BY id DESC LIMIT 2;
SELECT id FROM orders WHERE id BETWEEN 4 AND 2;
SELECT id FROM orders WHERE id < 9223372036854775807 AND id > -9223372036854775807;
SELECT id FROM orders WHERE id > 9223372036854775807;
SELECT id FROM orders WHERE id IS NULL;
SELECT id, placed FROM orders WHERE customer = 'ann' ORDER BY placed DESC LIMIT 1;
SELECT id FROM orders WHERE customer IS NULL;
SELECT id FROM orders WHERE customer > 'ann';
SELECT id FROM orders WHERE customer LIKE 'ann%';
SELECT id FROM orders WHERE customer LIKE 'ann_';
SELECT id FROM orders WHERE customer = 'ann' AND placed < timestamp '2024-01-01 00:00:01';
SELECT id FROM orders WHERE amount = 10.500;
SELECT id FROM orders WHERE amount = 10.504;
SELECT id FROM orders WHERE amount < 10.504 AND amount > 5.246;
SELECT id FROM orders WHERE amount < 1e30 AND amount > -1e30;
SELECT id FROM orders WHERE amount < 'NaN';
SELECT id FROM orders WHERE weight = 0.1;
SELECT id FROM orders WHERE weight = '0.1';
SELECT id FROM orders WHERE weight > 0.1;
SELECT id FROM orders WHERE code = 'a     ';
SELECT id FROM orders WHERE code = 'a '::text;
SELECT id FROM orders WHERE region = 'a value longer than the column';

-- Order and limits.
SELECT id FROM orders ORDER BY amount, id LIMIT 10;
SELECT id FROM orders ORDER BY amount DESC, id LIMIT 10;
SELECT id FROM orders ORDER BY amount NULLS FIRST, id DESC LIMIT 10;
SELECT id FROM orders ORDER BY amount DESC NULLS LAST, id LIMIT 10;
SELECT id, -id AS negated FROM orders ORDER BY negated;
SELECT -id AS id FROM orders ORDER BY id;
SELECT region, id FROM orders ORDER BY 1 DESC, length(customer), 2;
SELECT id FROM orders ORDER BY 2; -- error 42P10
SELECT id FROM orders ORDER BY 'a'; -- error 42601
SELECT id AS a, region AS a FROM orders ORDER BY a; -- error 42702
SELECT id FROM orders ORDER BY id LIMIT 2 OFFSET 3;
SELECT id FROM orders ORDER BY id OFFSET 4;
SELECT id FROM orders ORDER BY id LIMIT ALL;
SELECT id FROM orders ORDER BY id LIMIT NULL OFFSET NULL;
SELECT id FROM orders ORDER BY id FETCH FIRST (1 + 1) ROWS ONLY;
SELECT id FROM orders ORDER BY id FETCH FIRST ROW ONLY;
SELECT id FROM orders LIMIT 0;
SELECT id FROM orders LIMIT -1; -- error 2201W
SELECT id FROM orders OFFSET -1; -- error 2201X
SELECT id FROM orders LIMIT id; -- error 42P10
SELECT id FROM orders ORDER BY id LIMIT 1 FOR UPDATE;
SELECT id FROM orders o WHERE id = 1 FOR NO KEY UPDATE OF o NOWAIT;
SELECT id FROM orders o FOR UPDATE OF orders; -- error 42P01

-- Aggregates.
SELECT count(*), count(customer), count(DISTINCT customer), sum(id), sum(id::bigint), sum(amount), sum(quantity), avg(id), avg(amount), avg(id::float8), sum(DISTINCT quantity) FROM orders;
SELECT min(customer), max(region), min(placed), max(amount), min(code), max(weight), bool_and(id > 0), bool_or(id > 4) FROM orders;
SELECT count(*), sum(id), avg(amount), min(id) FROM orders WHERE false;
SELECT count(*), sum(1);
SELECT max(id) FROM orders;
SELECT min(amount) FROM orders;
SELECT max(amount) FROM orders;
SELECT max(placed) FROM orders WHERE customer = 'ann';
SELECT max(id) FROM orders WHERE id > 100;
SELECT max(quantity) + 1 FROM orders;
SELECT sum(placed - date '2024-01-01' + 1), avg((placed - date '2024-01-01') * interval '1 hour') FROM orders;
SELECT region, count(*), sum(amount) FROM orders GROUP BY region ORDER BY sum(amount) DESC, 1;
SELECT customer, count(*) FROM orders GROUP BY 1 HAVING count(*) > 1 OR customer IS NULL;
SELECT id % 2 AS parity, count(*) FROM orders GROUP BY parity;
SELECT (id % 2) + 1 FROM orders GROUP BY id % 2;
SELECT id, customer FROM orders GROUP BY id;
SELECT region FROM orders WHERE false GROUP BY region;
SELECT 1 FROM orders HAVING true;
SELECT customer, count(*) FROM orders; -- error 42803
SELECT region FROM orders GROUP BY region ORDER BY id; -- error 42803
SELECT count(*) FROM orders GROUP BY 1; -- error 42803
SELECT id FROM orders WHERE count(*) > 1; -- error 42803
SELECT sum(count(*)) FROM orders; -- error 42803
SELECT sum(customer) FROM orders; -- error 42883
SELECT count() FROM orders; -- error 42809
SELECT abs(DISTINCT id) FROM orders; -- error 42809
SELECT DISTINCT region FROM orders ORDER BY region DESC LIMIT 2;
SELECT DISTINCT customer, quantity + 1 FROM orders;
SELECT DISTINCT count(*) FROM orders GROUP BY customer;
SELECT DISTINCT region FROM orders ORDER BY id; -- error 42P10

-- Composite, text and uuid keys.
CREATE TABLE lines (tenant uuid, name text, position numeric, note text, PRIMARY KEY (tenant, name, position));
INSERT INTO lines VALUES ('00000000-0000-0000-0000-000000000001', 'a', 1, 'x'), ('00000000-0000-0000-0000-000000000001', 'a', 2.50, 'y'), ('00000000-0000-0000-0000-000000000001', 'ab', -1, 'z'), ('ffffffff-ffff-ffff-ffff-ffffffffffff', '', 0, 'w');
SELECT * FROM lines ORDER BY tenant DESC, name DESC, position DESC;
SELECT * FROM lines ORDER BY tenant, name DESC, position;
SELECT note FROM lines WHERE tenant = '00000000-0000-0000-0000-000000000001' AND name = 'a' AND position = 2.5;
SELECT note FROM lines WHERE tenant = '00000000-0000-0000-0000-000000000001' AND name IN ('ab', 'a') AND position IN (1, -1) ORDER BY name DESC;
SELECT note FROM lines WHERE tenant = '00000000-0000-0000-0000-000000000001' AND name IN ('ab', 'a') ORDER BY position;
SELECT note FROM lines WHERE tenant = 'ffffffff-ffff-ffff-ffff-ffffffffffff';
SELECT note FROM lines WHERE tenant > 'ffffffff-ffff-ffff-ffff-ffffffffffff';
SELECT note FROM lines WHERE name <= 'a';
