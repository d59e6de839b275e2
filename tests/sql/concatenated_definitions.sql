-- || of text and another type is immutable if that type's cast to text is.
CREATE TABLE joined_labels (id int PRIMARY KEY, name text, price numeric, is_open boolean, token uuid, tags jsonb, host inet, opens time, day date, stamp timestamptz, span interval, label text GENERATED ALWAYS AS (id || ' ' || price || is_open || token || tags || host || opens) STORED)
CREATE UNIQUE INDEX ON joined_labels ((name || id))
INSERT INTO joined_labels VALUES (11, 'a', 1.50, true, '00000000-0000-0000-0000-000000000001', '{"a":1}', '10.0.0.1', '09:30'), (2, 'b', NULL, NULL, NULL, NULL, NULL, NULL)
INSERT INTO joined_labels (id, name) SELECT n, 'c' FROM generate_series(20, 29) n
INSERT INTO joined_labels (id, name) VALUES (1, 'a1') -- error 23505
UPDATE joined_labels SET price = 2 WHERE name || id = 'a11'
CREATE INDEX ON joined_labels (id) WHERE price || name = '2a'
ALTER TABLE joined_labels ADD code text GENERATED ALWAYS AS ('#' || id) STORED
SELECT id, label, code FROM joined_labels
SELECT id FROM joined_labels WHERE price || name = '2a'
SELECT 'a' || 1, 1.50 || 'b', 'c' || true, 'd'::char(3) || 2, 'e' || NULL::int
CREATE INDEX ON joined_labels ((name || day)) -- error 42P17
CREATE INDEX ON joined_labels ((name || stamp)) -- error 42P17
CREATE INDEX ON joined_labels ((span || name)) -- error 42P17
