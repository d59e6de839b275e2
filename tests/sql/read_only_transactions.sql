-- A read-only transaction may change temporary tables and sequences, and no others.
CREATE TABLE readonly_ports (id serial PRIMARY KEY); INSERT INTO readonly_ports DEFAULT VALUES
CREATE TEMPORARY TABLE readonly_work (id serial PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY, port int)
CREATE TEMPORARY TABLE readonly_parts (work int REFERENCES readonly_work ON DELETE CASCADE)
CREATE FUNCTION readonly_add_port() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO readonly_ports DEFAULT VALUES; RETURN NEW; END'
CREATE TRIGGER add_port BEFORE UPDATE ON readonly_parts FOR EACH ROW EXECUTE FUNCTION readonly_add_port()
SET default_transaction_read_only = on
INSERT INTO readonly_work (port) SELECT id FROM readonly_ports
INSERT INTO readonly_work (port) VALUES (2), (3) RETURNING *
INSERT INTO readonly_parts VALUES (1), (2)
UPDATE readonly_work SET port = 7 FROM readonly_ports WHERE port = readonly_ports.id
MERGE INTO readonly_work w USING readonly_ports p ON w.id = p.id + 2 WHEN MATCHED THEN UPDATE SET port = 9
SELECT * FROM readonly_work w, readonly_ports FOR UPDATE OF w
DO $$ BEGIN DELETE FROM readonly_work WHERE id = 2; END $$
SELECT setval('readonly_work_id_seq', 20)
SELECT * FROM readonly_work, readonly_parts
SELECT * FROM readonly_work, readonly_ports FOR SHARE -- error 25006
INSERT INTO readonly_ports SELECT id + 50 FROM readonly_work -- error 25006
INSERT INTO readonly_work (port) VALUES (nextval('readonly_ports_id_seq')) -- error 25006
INSERT INTO readonly_work (port) SELECT id FROM readonly_ports FOR UPDATE -- error 25006
WITH removed AS (DELETE FROM readonly_ports RETURNING id) INSERT INTO readonly_work (port) TABLE removed -- error 25006
WITH removed AS (DELETE FROM readonly_work RETURNING id) INSERT INTO readonly_ports TABLE removed -- error 25006
UPDATE readonly_parts SET work = 1 -- error 25006
SELECT setval('readonly_ports_id_seq', 20) -- error 25006
TRUNCATE readonly_parts -- error 25006
TABLE readonly_ports
RESET default_transaction_read_only
DROP TABLE readonly_parts, readonly_work
