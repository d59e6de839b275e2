-- Hints have no effect, but they are validated, and the catalogs show them.
CREATE TABLE hinted (id int PRIMARY KEY WITH (fillfactor = 70), code text COLLATE "C" NOT NULL, note text COMPRESSION pglz, unused int, CONSTRAINT own CHECK (id > 0) NO INHERIT) WITH (fillfactor = 50, autovacuum_enabled = off, toast.autovacuum_enabled = true, oids = false)
CREATE UNIQUE INDEX hinted_code ON hinted (code) WITH (fillfactor = 80, deduplicate_items = off)
CREATE INDEX ON hinted (id, id)
ALTER TABLE hinted SET (fillfactor = 60), RESET (autovacuum_enabled), CLUSTER ON hinted_pkey, REPLICA IDENTITY USING INDEX hinted_code
ALTER TABLE hinted ALTER note SET STORAGE EXTERNAL, ALTER id SET STATISTICS 500, DROP unused
ALTER INDEX hinted_code RESET (fillfactor)
COMMENT ON INDEX hinted_pkey IS 'of the index'
COMMENT ON CONSTRAINT hinted_pkey ON hinted IS 'of the constraint'
CREATE TABLE hinted_copy (LIKE hinted INCLUDING ALL)
SELECT relname, reloptions, relreplident, obj_description(oid, 'pg_class') FROM pg_class WHERE relname LIKE 'hinted%'
SELECT pg_get_indexdef(indexrelid), indisclustered, indisreplident, indcollation FROM pg_index WHERE indrelid = 'hinted'::regclass
SELECT pg_get_constraintdef(oid), connoinherit, obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conrelid = 'hinted'::regclass
SELECT attrelid::regclass, attname, attnum, atttypid, attisdropped, attnotnull, attcollation, attcompression, attstattarget, CASE WHEN NOT attisdropped THEN attstorage END FROM pg_attribute WHERE attrelid::regclass::text IN ('hinted', 'hinted_copy', 'hinted_id_id1_idx')
SELECT column_name::text, collation_name::text FROM information_schema.columns WHERE table_name = 'hinted'
ALTER TABLE hinted ALTER code DROP NOT NULL -- error 42P16
ALTER TABLE hinted REPLICA IDENTITY USING INDEX hinted_id_id1_idx -- error 42809
ALTER TABLE hinted CLUSTER ON missing -- error 42704
ALTER TABLE hinted SET (fillfactor = 2) -- error 22023
ALTER TABLE hinted SET (autovacuum_analyze_scale_factor = -10) -- error 22023
ALTER TABLE hinted SET (autovacuum_analyze_scale_factor = 110) -- error 22023
ALTER TABLE hinted SET (autovacuum_vacuum_threshold = -1) -- error 22023
ALTER TABLE hinted SET (autovacuum_vacuum_threshold = 2147483648) -- error 22023
ALTER TABLE hinted SET (autovacuum_freeze_max_age = 99999) -- error 22023
ALTER TABLE hinted SET (autovacuum_vacuum_speed = 1) -- error 22023
ALTER TABLE hinted SET (vacuum_index_cleanup = later) -- error 22023
ALTER TABLE hinted SET (deduplicate_items = on) -- error 22023
ALTER TABLE hinted SET (toast.fillfactor = 50) -- error 22023
ALTER INDEX hinted_code SET (autovacuum_enabled = on) -- error 22023
CREATE INDEX ON hinted (code) WITH (toast.autovacuum_enabled = on) -- error 22023
ALTER TABLE hinted SET (vacuum_index_cleanup = auto, log_autovacuum_min_duration = -1, fillfactor = 9.9)
ALTER TABLE hinted RESET (fillfactor = 20) -- error 42601
ALTER TABLE hinted ALTER note SET COMPRESSION missing -- error 22023
CREATE UNIQUE INDEX hinted_descending ON hinted (id DESC)
ALTER TABLE hinted ADD UNIQUE USING INDEX hinted_descending -- error 42809
SELECT count(*) FROM pg_index WHERE indrelid = 'hinted'::regclass AND indkey = '1 1'

CREATE SEQUENCE counted INCREMENT 5
CREATE SEQUENCE cached CACHE 20
SELECT sequencename, cache_size, last_value FROM pg_sequences WHERE sequencename IN ('counted', 'cached')
SELECT nextval('counted') FROM generate_series(1, 40)
SELECT last_value FROM pg_sequences WHERE sequencename = 'counted'
SELECT setval('counted', 7)
SELECT last_value FROM pg_sequences WHERE sequencename = 'counted'

-- The query of CREATE TABLE AS does not see the new table.
CREATE TABLE listed_names AS SELECT relname::text FROM pg_class WHERE relname IN ('listed_names', 'hinted')
TABLE listed_names

-- A regclass literal in a view keeps its relation.
CREATE TABLE named_once (id int)
CREATE VIEW name_holder AS SELECT 'named_once'::regclass::text AS name, 'pg_class'::regclass::oid AS catalog
ALTER TABLE named_once RENAME TO named_twice
CREATE TABLE named_once (id int)
TABLE name_holder
DROP TABLE named_twice -- error 2BP01
CREATE TABLE sailings (id serial, revision int DEFAULT nextval('sailings_id_seq'), share numeric DEFAULT nextval('sailings_id_seq'), code varchar(5) DEFAULT NULL, fee numeric(5, 2) DEFAULT NULL, note text DEFAULT NULL, CHECK (revision > id))
INSERT INTO sailings DEFAULT VALUES RETURNING *
SELECT column_name, column_default FROM information_schema.columns WHERE table_name = 'sailings'
SELECT conname, conkey FROM pg_constraint WHERE conrelid = 'sailings'::regclass
DROP TABLE sailings
