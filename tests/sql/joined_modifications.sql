CREATE TABLE stock (id int PRIMARY KEY, shelf text, quantity int);
CREATE TABLE deliveries (id int PRIMARY KEY, stock_id int, quantity int);
CREATE TABLE stock_archive (id int, quantity int);
CREATE INDEX ON stock (shelf);
INSERT INTO stock SELECT i, substr('ab', 1 + i % 2, 1), i * 10 FROM generate_series(1, 6) i;
INSERT INTO deliveries VALUES (1, 1, 5), (2, 2, 7), (3, 2, 7), (4, 9, 1);

-- FROM and USING. A row with several matches changes once.
UPDATE stock s SET quantity = s.quantity + d.quantity FROM deliveries d WHERE d.stock_id = s.id RETURNING s.*, d.quantity;
UPDATE stock SET shelf = v.shelf FROM (VALUES (1, 'c'), (3, 'd')) v (id, shelf) WHERE stock.id = v.id RETURNING *;
UPDATE stock s SET quantity = p.quantity FROM stock p WHERE p.id = s.id - 1 RETURNING s.id, s.quantity, p.quantity;
UPDATE stock SET quantity = u.quantity FROM unnest($1::int[], $2::int[]) u (id, quantity) WHERE stock.id = u.id \bind {5,6} {1,2}
UPDATE stock SET quantity = quantity FROM deliveries; -- error 42702
UPDATE stock SET quantity = 1 FROM stock; -- error 42712
DELETE FROM deliveries d USING stock s LEFT JOIN stock_archive a USING (id) WHERE s.id = d.stock_id AND s.shelf = 'c' AND a.id IS NULL RETURNING d.id, s.shelf;
TABLE stock;

-- Subqueries see the rows as they were before the statement.
UPDATE stock s SET quantity = (SELECT sum(quantity) FROM stock WHERE id <= s.id) RETURNING *, (SELECT quantity FROM stock WHERE id = s.id);
UPDATE stock s SET shelf = 'z', id = id + 10 WHERE shelf = 'a' RETURNING id, ARRAY(SELECT id FROM stock WHERE shelf = left('a', s.id) ORDER BY id DESC), (SELECT count(*) FROM stock WHERE shelf = s.shelf);
UPDATE stock s SET (shelf, quantity) = (SELECT 'n' || count(*), max(quantity) FROM deliveries WHERE stock_id = s.id - 10) WHERE id IN (SELECT id FROM stock ORDER BY id DESC LIMIT 3);
UPDATE stock SET (shelf, quantity) = (SELECT 'x', 1 WHERE false) WHERE id = 1 RETURNING *;
UPDATE stock SET (shelf, quantity) = (SELECT 'x'); -- error 42601
INSERT INTO stock VALUES ((SELECT max(id) + 1 FROM stock), 'i', (SELECT count(*) FROM stock)), ((SELECT max(id) + 2 FROM stock), 'i', (SELECT count(*) FROM stock)) RETURNING *;
INSERT INTO stock VALUES (3, 'u', 0), (5, 'u', 0) ON CONFLICT (id) DO UPDATE SET quantity = (SELECT sum(quantity) FROM stock s WHERE s.id <= excluded.id) RETURNING *;
DELETE FROM stock s WHERE NOT EXISTS (SELECT FROM stock WHERE id > s.id) RETURNING id, (SELECT max(id) FROM stock);
INSERT INTO stock_archive SELECT s.id, sum(d.quantity) FROM stock s JOIN deliveries d ON d.stock_id = s.id - 10 GROUP BY 1 UNION ALL SELECT 0, NULL;
INSERT INTO stock_archive VALUES (7, 7), (8, 8) ORDER BY 1 DESC LIMIT 1 RETURNING *;
TABLE stock;

-- WITH.
WITH totals AS (SELECT stock_id, sum(quantity) AS total FROM deliveries GROUP BY 1) UPDATE stock SET quantity = total FROM totals WHERE id = stock_id + 10 RETURNING stock.*;
WITH moved AS (DELETE FROM stock WHERE id > 14 RETURNING id, quantity) INSERT INTO stock_archive TABLE moved;
WITH changed AS (UPDATE stock SET quantity = -1 WHERE id < 4 RETURNING *) SELECT s.id, s.quantity, c.quantity FROM stock s LEFT JOIN changed c USING (id);
WITH added AS (INSERT INTO stock VALUES (20, 'w', 0) RETURNING id), unread AS (INSERT INTO deliveries SELECT 20, id, 1 FROM added) SELECT count(*) FROM deliveries;
WITH added AS (INSERT INTO stock VALUES (21, 'w', 0), (22, 'w', 0) RETURNING id) SELECT * FROM added LIMIT 0;
WITH changed AS (UPDATE stock SET quantity = 1 WHERE id = 30 RETURNING id) INSERT INTO stock SELECT 30, 'w', 1 WHERE NOT EXISTS (TABLE changed);
WITH changed AS (UPDATE stock SET quantity = 2 WHERE id = 30 RETURNING id) DELETE FROM stock WHERE id IN (TABLE changed);
WITH job AS (SELECT id FROM stock WHERE shelf = 'w' ORDER BY id FOR UPDATE SKIP LOCKED LIMIT 1) UPDATE stock SET shelf = 'taken' FROM job WHERE stock.id = job.id RETURNING stock.id;
WITH removed AS (DELETE FROM stock) TABLE removed; -- error 0A000
SELECT (WITH removed AS (DELETE FROM stock RETURNING id) SELECT 1); -- error 0A000
TABLE stock;
TABLE deliveries;
TABLE stock_archive;
BEGIN READ ONLY;
WITH removed AS (DELETE FROM stock) SELECT 1; -- error 25006
ROLLBACK;

-- Locking clauses.
SELECT s.id, d.id FROM stock s JOIN deliveries d ON d.stock_id = s.id FOR UPDATE OF s FOR SHARE OF d;
SELECT s.id, d.id FROM stock s LEFT JOIN deliveries d ON d.stock_id = s.id ORDER BY -s.id FOR NO KEY UPDATE OF s;
SELECT * FROM (SELECT id FROM stock) s WHERE id = 20 FOR KEY SHARE;
SELECT 1 FROM stock s LEFT JOIN deliveries d ON d.stock_id = s.id FOR UPDATE; -- error 0A000
SELECT 1 FROM stock s FOR UPDATE OF stock; -- error 42P01
