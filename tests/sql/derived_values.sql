-- Partial and expression indexes, NULLS order, INCLUDE and generated columns.
CREATE TABLE quotes (id int PRIMARY KEY, email varchar(40), state text, price numeric(8, 2), details jsonb, deleted_at timestamptz, is_open bool)
INSERT INTO quotes SELECT n, 'User' || n, (ARRAY['held', 'booked', NULL])[n % 3 + 1], nullif(n % 7, 0), jsonb_build_object('port', n % 5), CASE WHEN n % 2 = 0 THEN to_timestamp(n) END, n % 4 = 0 FROM generate_series(1, 30) n
CREATE UNIQUE INDEX ON quotes (lower(email)) WHERE deleted_at IS NULL
CREATE INDEX ON quotes (price DESC NULLS LAST) INCLUDE (state); CREATE INDEX ON quotes (state NULLS FIRST, (id + 1) DESC)
CREATE INDEX ON quotes ((details ->> 'port')); CREATE INDEX ON quotes (email varchar_pattern_ops, id int4_ops)
CREATE INDEX ON quotes (deleted_at) WHERE state IN ('held', 'booked') AND price > 2; CREATE INDEX ON quotes ((id)) WHERE is_open
ALTER TABLE quotes ADD UNIQUE (id, state) INCLUDE (price)
CREATE UNIQUE INDEX ON quotes ((id % 5)) -- error 23505
CREATE INDEX ON quotes ((1 / (id - 3))) -- error 22012
CREATE INDEX ON quotes ((deleted_at::date)) -- error 42P17
CREATE INDEX ON quotes (id) WHERE deleted_at < now() -- error 42P17
CREATE INDEX ON quotes (id) WHERE id -- error 42804
CREATE INDEX ON quotes ((sum(id))) -- error 42803
SELECT pg_get_indexdef(indexrelid), pg_get_indexdef(indexrelid, 0, true), pg_get_indexdef(indexrelid, 2, true), indkey, indoption, indnkeyatts, pg_get_expr(indexprs, indrelid), pg_get_expr(indpred, indrelid) FROM pg_index WHERE indrelid = 'quotes'::regclass ORDER BY 1
INSERT INTO quotes (id, email) VALUES (31, 'USER1') -- error 23505
INSERT INTO quotes (id, email) VALUES (31, 'USER2')
UPDATE quotes SET deleted_at = NULL WHERE id = 2 -- error 23505
UPDATE quotes SET deleted_at = 'epoch' WHERE id = 31; UPDATE quotes SET deleted_at = NULL WHERE id = 2
INSERT INTO quotes (id, email) VALUES (32, 'USER2') ON CONFLICT (lower(email)) DO NOTHING -- error 42P10
INSERT INTO quotes (id, email) VALUES (32, 'USER2') ON CONFLICT (lower(email)) WHERE deleted_at IS NULL DO UPDATE SET price = 9 RETURNING id
SELECT id FROM quotes WHERE lower(email) = 'user2' ORDER BY 1
SELECT id FROM quotes WHERE lower(email) = 'user2' AND deleted_at IS NULL
SELECT id FROM quotes WHERE details ->> 'port' = '3' ORDER BY 1
SELECT id FROM quotes WHERE details ->> 'lane' = '3' ORDER BY 1
SELECT price FROM quotes ORDER BY price DESC NULLS LAST LIMIT 29
SELECT price FROM quotes ORDER BY price NULLS FIRST LIMIT 7
SELECT price FROM quotes ORDER BY price DESC LIMIT 7
SELECT id FROM quotes WHERE price < 2 ORDER BY 1
SELECT id FROM quotes WHERE state IS NULL AND id + 1 > 20 ORDER BY 1
SELECT id FROM quotes WHERE state < 'c' ORDER BY 1
SELECT id FROM quotes WHERE NOT is_open ORDER BY 1
SELECT id FROM quotes WHERE is_open = true ORDER BY 1
ALTER TABLE quotes RENAME email TO address; ALTER TABLE quotes ALTER id TYPE bigint; ALTER TABLE quotes DROP price
CREATE TABLE quote_copies (note text, LIKE quotes INCLUDING ALL); INSERT INTO quote_copies SELECT '', * FROM quotes
SELECT indexdef FROM pg_indexes WHERE tablename = 'quotes' ORDER BY 1
INSERT INTO quote_copies (id, address) VALUES (40, 'user1') -- error 23505
CREATE TABLE partial_keys (id int); CREATE UNIQUE INDEX partial_key ON partial_keys (id) WHERE id > 0
CREATE TABLE partial_children (id int REFERENCES partial_keys (id)) -- error 42830
ALTER TABLE partial_keys ADD UNIQUE USING INDEX partial_key -- error 42809

CREATE TABLE fees (gross numeric(6, 1) GENERATED ALWAYS AS (net * 1.21) STORED NOT NULL UNIQUE CHECK (gross < 500), id serial PRIMARY KEY, net numeric)
INSERT INTO fees (net) VALUES (100), (7) RETURNING *
INSERT INTO fees VALUES (DEFAULT, 5, 1) RETURNING *
INSERT INTO fees VALUES (1, 6, 1) -- error 428C9
INSERT INTO fees (net) VALUES (NULL) -- error 23502
INSERT INTO fees (net) VALUES (1000) -- error 23514
UPDATE fees SET gross = 1 -- error 428C9
UPDATE fees SET net = 100 WHERE id = 2 -- error 23505
UPDATE fees SET net = 10, gross = DEFAULT WHERE id = 2 RETURNING *
INSERT INTO fees (id, net) VALUES (1, 20) ON CONFLICT (id) DO UPDATE SET net = excluded.gross RETURNING *
SELECT id FROM fees WHERE gross = 12.1
ALTER TABLE fees ADD label text GENERATED ALWAYS AS ('fee ' || id::text) STORED; ALTER TABLE fees ALTER gross TYPE numeric(9, 1)
ALTER TABLE fees ADD twice numeric GENERATED ALWAYS AS (gross * 2) STORED -- error 42P17
ALTER TABLE fees ADD draw float8 GENERATED ALWAYS AS (random()) STORED -- error 42P17
ALTER TABLE fees ALTER net TYPE int -- error 0A000
ALTER TABLE fees ALTER gross SET DEFAULT 1 -- error 42601
ALTER TABLE fees DROP net -- error 2BP01
ALTER TABLE fees RENAME net TO amount; ALTER TABLE fees ALTER label DROP EXPRESSION; UPDATE fees SET amount = amount + 1, id = id + 10
SELECT * FROM fees ORDER BY id
SELECT column_name, column_default, is_generated, generation_expression FROM information_schema.columns WHERE table_name = 'fees' ORDER BY 1
ALTER TABLE fees DROP amount CASCADE
SELECT * FROM fees ORDER BY id
