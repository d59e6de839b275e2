CREATE TABLE items (id serial PRIMARY KEY, name varchar(5) NOT NULL, stock int DEFAULT 10, price numeric(6,2) DEFAULT 1.005, label text DEFAULT 'x' || 'y', created timestamptz DEFAULT now());
CREATE INDEX items_by_name ON items (name);

-- INSERT.
INSERT INTO items (name) VALUES ('a');
INSERT INTO items (name, stock) VALUES ('b', DEFAULT), ('c', 2.6), ('d  ', NULL) RETURNING id, name, stock, price, label, created = now();
INSERT INTO items VALUES (10, 12345) RETURNING items.id + 1 AS next, name, 'literal';
INSERT INTO items (id, name) VALUES (11, 'too long'); -- error 22001
INSERT INTO items (id, name) VALUES (11, NULL); -- error 23502
INSERT INTO items (id, name) VALUES (11, 'e'), (1, 'f'); -- error 23505
INSERT INTO items (id, name) VALUES (11, 'e'), (11, 'f'); -- error 23505
INSERT INTO items (id, name, price) VALUES (11, 'e', 10000); -- error 22003
INSERT INTO items (id, name, stock) VALUES (11, 'e', 'a'::text); -- error 42804
INSERT INTO items (id, name) VALUES (11); -- error 42601
INSERT INTO items (id) VALUES (11, 'e'); -- error 42601
INSERT INTO items VALUES (11, 'e'), (12); -- error 42601
INSERT INTO items (id, id) VALUES (11, 11); -- error 42701
INSERT INTO items (missing) VALUES (1); -- error 42703
INSERT INTO items (id, name) VALUES (id, 'e'); -- error 42703
INSERT INTO items (id, name) VALUES (DEFAULT + 1, 'e'); -- error 42601
INSERT INTO items (id, name) VALUES (11, 'e') RETURNING count(*); -- error 42803
INSERT INTO items DEFAULT VALUES; -- error 23502
INSERT INTO items (id, name, stock) SELECT id + 100, name, '7' FROM items ORDER BY id;
INSERT INTO items (id, name) SELECT 1, 'a' WHERE false;
SELECT id, name, stock, price, label FROM items;

-- ON CONFLICT.
INSERT INTO items (id, name) VALUES (1, 'z'), (20, 'n'), (20, 'm') ON CONFLICT DO NOTHING RETURNING id, name;
INSERT INTO items (id, name, stock) VALUES (1, 'z', 5), (21, 'o', 5) ON CONFLICT (id) DO UPDATE SET stock = items.stock + excluded.stock, name = excluded.name RETURNING id, name, stock;
INSERT INTO items AS i (id, name) VALUES (1, 'y'), (2, 'y') ON CONFLICT ON CONSTRAINT items_pkey DO UPDATE SET name = 'w' WHERE i.stock > 10 RETURNING i.id;
INSERT INTO items (id, name) VALUES (21, 'p') ON CONFLICT (id) DO UPDATE SET id = 22 RETURNING id, name;
INSERT INTO items (id, name) VALUES (22, 'p') ON CONFLICT (id) DO UPDATE SET id = 1; -- error 23505
INSERT INTO items (id, name) VALUES (30, 'p'), (30, 'q') ON CONFLICT (id) DO UPDATE SET name = 'r'; -- error 21000
INSERT INTO items (id, name) VALUES (1, 'p'), (1, 'q') ON CONFLICT (id) DO UPDATE SET name = 'r'; -- error 21000
INSERT INTO items (id, name) VALUES (1, 'p') ON CONFLICT (id) DO UPDATE SET stock = stock + 1; -- error 42702
INSERT INTO items (id, name) VALUES (1, 'p') ON CONFLICT (name) DO NOTHING; -- error 42P10
INSERT INTO items (id, name) VALUES (1, 'p') ON CONFLICT ON CONSTRAINT missing DO NOTHING; -- error 42704
INSERT INTO items (id, name) VALUES (1, 'p') ON CONFLICT DO UPDATE SET name = 'r'; -- error 42601
INSERT INTO items (id, name) VALUES (1, NULL) ON CONFLICT DO NOTHING; -- error 23502
SELECT id, name FROM items WHERE name > '' ORDER BY name, id;

-- UPDATE.
UPDATE items SET stock = stock + 1, price = stock WHERE id = 1 RETURNING stock, price;
UPDATE items SET stock = 0 WHERE id = 999;
UPDATE items SET (stock, label) = (DEFAULT, name) WHERE id < 5 RETURNING id, stock, label;
UPDATE items SET name = 'z' || name WHERE name >= 'b' AND length(name) < 5;
UPDATE items SET id = id + 1000 WHERE id > 10;
UPDATE items SET id = 2 WHERE id = 1; -- error 23505
UPDATE items SET id = id WHERE id = 1;
UPDATE items SET name = NULL WHERE id = 1; -- error 23502
UPDATE items SET stock = 1 / (id - 3); -- error 22012
UPDATE items SET stock = 1, stock = 2; -- error 42601
UPDATE items SET (stock, label) = (1, 2, 3); -- error 42601
UPDATE items SET missing = 1; -- error 42703
UPDATE items SET stock = sum(stock); -- error 42803
UPDATE items SET stock = true; -- error 42804
SELECT id, name, stock FROM items WHERE name > '' ORDER BY name, id;
SELECT id FROM items WHERE name = 'b';

-- DELETE.
DELETE FROM items WHERE name = 'zb' RETURNING id, upper(name);
DELETE FROM items i WHERE i.id IN (1, 3, 999);
BEGIN;
DELETE FROM items WHERE id = 4;
INSERT INTO items (id, name) VALUES (4, 'again');
SELECT id FROM items WHERE name = 'again';
DELETE FROM items;
SELECT count(*) FROM items;
ROLLBACK;
SELECT id, name FROM items;

-- Tables without a primary key.
CREATE TABLE events (kind text, payload jsonb, data bytea, duration interval);
CREATE INDEX ON events (kind);
INSERT INTO events VALUES ('a', '{"x": 1}', '\x00', '1 day'), ('a', '{"x": 1}', '\x00', '1 day'), (NULL, NULL, NULL, NULL) ON CONFLICT DO NOTHING;
INSERT INTO events DEFAULT VALUES;
INSERT INTO events SELECT * FROM events;
UPDATE events SET kind = 'b' WHERE kind IS NULL;
SELECT kind, payload, data, duration, count(*) FROM events GROUP BY 1, 2, 3, 4 ORDER BY 2;
DELETE FROM events WHERE kind = 'a';
SELECT * FROM events;

-- Large values.
CREATE TABLE documents (name text PRIMARY KEY, body text);
INSERT INTO documents VALUES ('large', repeat('0123456789abcdef', 1000000));
UPDATE documents SET name = 'renamed';
SELECT name, length(body), right(body, 3) FROM documents;

-- INSERT ... SELECT with more rows than one batch of prefetched keys
CREATE TABLE batched_inserts (id smallint, kind varchar(3), total int, PRIMARY KEY (id, kind));
INSERT INTO batched_inserts SELECT i * 37 % 301, 'a', i FROM generate_series(1, 200) i;
INSERT INTO batched_inserts SELECT 1000 + i % 150, 'a', i FROM generate_series(1, 200) i; -- error 23505
INSERT INTO batched_inserts SELECT 32600 + i, 'a', i FROM generate_series(1, 200) i; -- error 22003
INSERT INTO batched_inserts SELECT nullif(i, 130), 'b', i FROM generate_series(1, 200) i; -- error 23502
-- offload off: a load computes all rows before it checks a constraint.
INSERT INTO batched_inserts SELECT CASE i WHEN 70 THEN 1 WHEN 71 THEN 99999 ELSE i END, 'c', i FROM generate_series(1, 200) i; -- error 23505
-- offload on
INSERT INTO batched_inserts SELECT id + 1, kind, total FROM batched_inserts ON CONFLICT (id, kind) DO UPDATE SET total = batched_inserts.total + excluded.total;
SELECT * FROM batched_inserts ORDER BY id, kind;
DROP TABLE batched_inserts;
