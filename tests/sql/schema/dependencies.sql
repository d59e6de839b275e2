-- A referenced value that changes only its form is changed.
CREATE TABLE tariffs (amount numeric PRIMARY KEY, level float8 UNIQUE)
CREATE TABLE quotes (amount numeric REFERENCES tariffs ON UPDATE CASCADE, level float8 REFERENCES tariffs (level) ON UPDATE CASCADE, other numeric REFERENCES tariffs ON UPDATE SET NULL, plain numeric REFERENCES tariffs)
INSERT INTO tariffs VALUES (1.0, '-0'), (2, 'NaN'); INSERT INTO quotes VALUES (1.0, '-0', 1.0, 1.0), (2, 'NaN', 2, 2)
UPDATE tariffs SET amount = 1.000, level = 0 WHERE amount = 1
UPDATE tariffs SET level = 'NaN' WHERE amount = 2
TABLE quotes

-- A row that predates a NOT VALID foreign key may get another primary key.
CREATE TABLE docks (id int PRIMARY KEY); CREATE TABLE cranes (id int PRIMARY KEY, dock int); INSERT INTO cranes VALUES (1, 9)
ALTER TABLE cranes ADD FOREIGN KEY (dock) REFERENCES docks DEFERRABLE INITIALLY DEFERRED NOT VALID
UPDATE cranes SET id = 2
INSERT INTO cranes VALUES (3, 9); UPDATE cranes SET id = 4 WHERE id = 3 -- error 23503
TABLE cranes

-- Pending checks and open cursors exclude only some DDL.
INSERT INTO cranes VALUES (5, NULL); ALTER TABLE cranes ADD note text -- error 55006
INSERT INTO cranes VALUES (5, NULL); COMMENT ON TABLE cranes IS 'c'; ALTER TABLE cranes RENAME dock TO quay
INSERT INTO docks VALUES (1); DELETE FROM docks; CREATE TABLE tugs (dock int REFERENCES docks)
DECLARE c CURSOR FOR TABLE cranes; TRUNCATE cranes -- error 55006
DECLARE c CURSOR FOR TABLE cranes; DROP TABLE cranes -- error 55006
DECLARE c CURSOR FOR TABLE cranes; CREATE INDEX ON cranes (quay) -- error 55006
DECLARE c CURSOR FOR TABLE cranes; ALTER TABLE cranes RENAME TO hoists; TRUNCATE tugs; FETCH ALL FROM c
DECLARE c CURSOR FOR TABLE hoists; CLOSE c; TRUNCATE hoists

-- A foreign key depends on the oldest index of its columns.
CREATE TABLE yards (id int UNIQUE); ALTER TABLE yards ADD PRIMARY KEY (id); CREATE TABLE stacks (yard int REFERENCES yards (id))
ALTER TABLE yards DROP CONSTRAINT yards_id_key -- error 2BP01
ALTER TABLE yards DROP CONSTRAINT yards_pkey
INSERT INTO stacks VALUES (1) -- error 23503

-- A view depends on the primary key that it groups by.
CREATE TABLE ships (id int PRIMARY KEY, name text); INSERT INTO ships VALUES (1, 'a')
CREATE VIEW grouped_ships AS SELECT id, name FROM ships GROUP BY id; CREATE VIEW outer_ships AS TABLE grouped_ships; CREATE VIEW all_ships AS TABLE ships
ALTER TABLE ships DROP CONSTRAINT ships_pkey -- error 2BP01
ALTER TABLE ships DROP CONSTRAINT ships_pkey CASCADE
TABLE outer_ships -- error 42P01
TABLE all_ships

-- The literals of a check keep their types.
CREATE TABLE sailings (day date CHECK (day <= '2025-01-01 12:00'), draft real CHECK (draft <> '0.1'), code text CHECK (code <> '01'))
ALTER TABLE sailings ALTER day TYPE timestamp, ALTER draft TYPE float8
INSERT INTO sailings (day) VALUES ('2025-01-01 06:00') -- error 23514
INSERT INTO sailings (draft) VALUES (0.1)
ALTER TABLE sailings ALTER code TYPE int USING code::int -- error 42883

-- Only the rows that are read take values of a sequence.
CREATE SEQUENCE tickets
WITH drawn AS (SELECT nextval('tickets') FROM generate_series(1, 9)) SELECT * FROM drawn LIMIT 2
DECLARE c CURSOR FOR SELECT nextval('tickets') FROM generate_series(1, 9); FETCH 2 FROM c
VALUES (nextval('tickets'))
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) (SELECT i FROM n LIMIT 2) UNION ALL (SELECT i FROM n LIMIT 3)
ALTER SEQUENCE tickets MAXVALUE 100; VALUES (nextval('tickets'))

-- An index can be created after the snapshot of its own transaction.
BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE ships; CREATE INDEX ON ships (name); SELECT id FROM ships WHERE name = 'a'
COMMIT
