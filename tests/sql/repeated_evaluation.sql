-- How often, and in which order, recursive and volatile parts of a statement run.
CREATE TABLE vouchers (id int PRIMARY KEY, parent int, region int, number text); CREATE SEQUENCE voucher_numbers START 100
INSERT INTO vouchers SELECT g, nullif(g / 2, 0), 1 + g / 6 % 2 FROM generate_series(1, 15) g

-- A recursive query with several readers
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 10) SELECT n FROM r WHERE n < 4 OR EXISTS (SELECT FROM r WHERE n = 2) LIMIT 10
SELECT count(*) FROM (WITH RECURSIVE team AS (SELECT id, 'voucher ' || id AS name FROM vouchers WHERE id = 1 UNION ALL SELECT t.id, 'voucher ' || t.id FROM team, LATERAL (SELECT * FROM vouchers WHERE parent = team.id) t) SELECT name FROM team a WHERE EXISTS (SELECT FROM team b WHERE b.id < a.id) LIMIT 100) s
WITH RECURSIVE r AS (SELECT id, parent, nextval('voucher_numbers') AS new_id FROM vouchers WHERE id = 1 UNION ALL SELECT t.id, t.parent, nextval('voucher_numbers') FROM vouchers t JOIN r ON t.parent = r.id) SELECT min(c.new_id), max(c.new_id), min(p.new_id) FROM r c LEFT JOIN r p ON p.id = c.parent
-- The reader a is left in the middle of b, which then runs for another outer value.
SELECT (WITH RECURSIVE b (n) AS (SELECT x UNION ALL SELECT n + 1 FROM b WHERE n < x + 5), a (n) AS (SELECT n FROM b UNION ALL SELECT n FROM a WHERE false) SELECT CASE WHEN x = 10 THEN (SELECT sum(n) FROM (SELECT n FROM a LIMIT k) s) ELSE (SELECT n FROM b LIMIT 1) END) FROM (VALUES (10, 3), (20, 0), (10, 6)) v (x, k)

-- Correlated volatile queries run for each outer row, and uncorrelated ones once.
UPDATE vouchers t SET number = (WITH w AS (SELECT t.region || '-' || nextval('voucher_numbers') AS n) SELECT n FROM w); SELECT count(DISTINCT number) FROM vouchers
SELECT count(DISTINCT token) FROM vouchers t, LATERAL (WITH w AS (SELECT t.region || '-' || gen_random_uuid() AS token) SELECT token FROM w) s
SELECT count(DISTINCT token) FROM vouchers t, LATERAL (SELECT token FROM generate_series(1, 2) a (k) LEFT JOIN (SELECT 1 AS k, t.region || '-' || gen_random_uuid() AS token) w USING (k)) s
SELECT count(DISTINCT token) FROM vouchers t, LATERAL (SELECT token FROM generate_series(1, 2) a (k) FULL JOIN (SELECT 1 AS k, t.region || '-' || gen_random_uuid() AS token) w USING (k)) s
SELECT count(DISTINCT token), count(*) FROM vouchers t, LATERAL (WITH w AS (SELECT t.region || '-' || gen_random_uuid() AS token), copied AS MATERIALIZED (SELECT * FROM w) SELECT token FROM generate_series(1, 2), copied JOIN w USING (token) WHERE token = (SELECT token FROM w) LIMIT (SELECT 2 FROM w)) s
SELECT count(DISTINCT token) FROM vouchers t, LATERAL (WITH w AS (SELECT gen_random_uuid() AS token) SELECT token, t.id FROM w) s
CREATE SEQUENCE voucher_ids; SELECT id FROM vouchers WHERE (id, 0) = (SELECT nextval('voucher_ids'), 0)

-- Equal volatile expressions. The parentheses keep sequence functions off the scan endpoint.
(SELECT unnest(ARRAY[nextval('voucher_ids')]), unnest(ARRAY[nextval('voucher_ids')]))
(SELECT DISTINCT unnest(ARRAY[nextval('voucher_ids')]) ORDER BY unnest(ARRAY[nextval('voucher_ids')]))
SELECT DISTINCT a = b FROM (SELECT gen_random_uuid() a, gen_random_uuid() b FROM vouchers GROUP BY 1, 2) s
(SELECT nextval('voucher_ids'), nextval('voucher_ids') GROUP BY 1, 1, 2, 2)

-- One row of VALUES follows the table's columns, and several follow the column list.
CREATE TABLE voucher_triples (a bigint DEFAULT nextval('voucher_ids') PRIMARY KEY, b bigint, c bigint)
INSERT INTO voucher_triples (c, b) VALUES (nextval('voucher_ids'), nextval('voucher_ids')) RETURNING *
INSERT INTO voucher_triples (c, b) VALUES (nextval('voucher_ids'), nextval('voucher_ids')), (currval('voucher_ids'), 0) RETURNING *
INSERT INTO voucher_triples (c, a, b) VALUES (nextval('voucher_ids'), DEFAULT, 1), (2, DEFAULT, nextval('voucher_ids')) RETURNING *
INSERT INTO voucher_triples (c, b) VALUES (0, 0), (nextval('voucher_ids'), (SELECT nextval('voucher_ids'))) RETURNING *

-- A locking subquery alternates with the writes, whose new keys the scan must not find.
CREATE TABLE coupons (id int PRIMARY KEY, rank int); CREATE INDEX ON coupons (rank); INSERT INTO coupons SELECT g, g FROM generate_series(1, 700) g
UPDATE coupons SET rank = rank + 1000 WHERE rank > 0 AND EXISTS (SELECT FROM coupons other WHERE other.id = coupons.id FOR SHARE)
UPDATE coupons SET id = id + 1000 WHERE EXISTS (SELECT FROM coupons other WHERE other.rank = coupons.rank FOR UPDATE)
SELECT count(*), sum(id), sum(rank) FROM coupons
