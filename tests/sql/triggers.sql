CREATE TABLE shipments (id int PRIMARY KEY, code text NOT NULL UNIQUE, weight int CHECK (weight > 0), version int, doubled int GENERATED ALWAYS AS (weight * 2) STORED);
CREATE TABLE shipment_parcels (id int PRIMARY KEY, shipment_id int REFERENCES shipments ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE trigger_log (position serial, entry text);
CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO trigger_log (entry) VALUES (concat_ws(' ', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_NAME, TG_ARGV[0], to_jsonb(OLD) - 'doubled', to_jsonb(NEW) - 'doubled')); IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END $$;
CREATE FUNCTION prepare_shipment() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.weight = 13 THEN RETURN NULL; END IF; NEW.code := upper(coalesce(NEW.code, 'auto' || NEW.id)); NEW.weight := abs(NEW.weight); NEW.version := coalesce(OLD.version, 0) + 1; RETURN NEW; END $$;
SELECT log_event(); -- error 0A000
CREATE TRIGGER a_prepare BEFORE INSERT OR UPDATE ON shipments FOR EACH ROW EXECUTE FUNCTION prepare_shipment();
CREATE TRIGGER a_prepare BEFORE INSERT ON shipments FOR EACH ROW EXECUTE FUNCTION log_event(); -- error 42710
CREATE TRIGGER b_row AFTER INSERT OR DELETE ON shipments FOR EACH ROW EXECUTE PROCEDURE log_event('first', 2);
CREATE TRIGGER c_weight AFTER UPDATE OF weight ON shipments FOR EACH ROW WHEN (OLD.weight IS DISTINCT FROM NEW.weight) EXECUTE FUNCTION log_event();
CREATE TRIGGER d_before BEFORE INSERT OR UPDATE OR TRUNCATE ON shipments EXECUTE FUNCTION log_event();
CREATE TRIGGER e_after AFTER INSERT OR UPDATE OR TRUNCATE ON shipments EXECUTE FUNCTION log_event();
CREATE TRIGGER wrong BEFORE INSERT ON shipments FOR EACH ROW WHEN (OLD.id > 0) EXECUTE FUNCTION log_event(); -- error 42P17
CREATE TRIGGER parcel_row BEFORE UPDATE OF shipment_id OR DELETE ON shipment_parcels FOR EACH ROW EXECUTE FUNCTION log_event();
INSERT INTO shipments (id, code, weight) VALUES (1, 'a', -5), (2, NULL, 13), (3, NULL, 7) RETURNING *;
INSERT INTO shipments (id, code, weight) VALUES (4, 'a', 1); -- error 23505
INSERT INTO shipments (id, code, weight) VALUES (5, 'a', 9) ON CONFLICT (code) DO UPDATE SET weight = excluded.weight RETURNING *;
UPDATE shipments SET weight = 13 WHERE id = 1;
UPDATE shipments SET weight = 7 RETURNING *;
SELECT id FROM shipments WHERE code = 'AUTO3';
INSERT INTO shipment_parcels VALUES (1, 1), (2, 3);
UPDATE shipments SET id = 6 WHERE id = 1;
DELETE FROM shipments WHERE id = 3 RETURNING *;
SELECT entry FROM trigger_log ORDER BY position;
DELETE FROM trigger_log;
ALTER TABLE shipments RENAME weight TO mass;
ALTER TABLE shipments DISABLE TRIGGER a_prepare;
ALTER TRIGGER c_weight ON shipments RENAME TO c_mass;
UPDATE shipments SET mass = 8 RETURNING *;
SELECT tgname, tgtype, tgenabled, tgargs, tgattr, CASE WHEN tgqual IS NULL THEN pg_get_triggerdef(oid) END FROM pg_trigger WHERE tgrelid = 'shipments'::regclass AND NOT tgisinternal;
SELECT trigger_name::text, event_manipulation::text, action_order::int, action_statement::text FROM information_schema.triggers WHERE event_object_table = 'shipments';
ALTER TABLE shipments DROP doubled;
ALTER TABLE shipments DROP mass; -- error 2BP01
ALTER TABLE shipments DROP mass CASCADE;
TRUNCATE shipments CASCADE;
SELECT entry FROM trigger_log ORDER BY position;
ALTER TABLE shipment_parcels DISABLE TRIGGER ALL;
INSERT INTO shipment_parcels VALUES (3, 99);
ALTER TABLE shipment_parcels ENABLE TRIGGER ALL;
INSERT INTO shipment_parcels VALUES (4, 99); -- error 23503
DROP FUNCTION log_event(); -- error 2BP01
DROP FUNCTION log_event() CASCADE;
DROP TRIGGER IF EXISTS b_row ON shipments;
DROP TRIGGER b_row ON shipments; -- error 42704
CREATE TABLE shipment_counters (id int PRIMARY KEY, value int);
CREATE TABLE counter_history (id int, value int);
INSERT INTO shipment_counters VALUES (1, 0), (2, 0);
CREATE FUNCTION touch_other_counter() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO counter_history VALUES (NEW.*); IF NEW.id = 1 THEN UPDATE shipment_counters SET value = value + 10 WHERE id = 2; END IF; RETURN NEW; END';
CREATE TRIGGER touch BEFORE UPDATE ON shipment_counters FOR EACH ROW EXECUTE FUNCTION touch_other_counter();
UPDATE shipment_counters SET value = 1; -- error 27000
CREATE OR REPLACE TRIGGER touch AFTER UPDATE ON shipment_counters FOR EACH ROW EXECUTE FUNCTION touch_other_counter();
UPDATE shipment_counters SET value = 1 RETURNING *;
SELECT * FROM shipment_counters;
SELECT * FROM counter_history;
CREATE TABLE merged_rates (id int PRIMARY KEY, rate int); CREATE TABLE merged_events (id serial, event text);
CREATE FUNCTION log_merge() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO merged_events (event) VALUES (concat_ws(' ', TG_WHEN, TG_LEVEL, TG_OP, OLD, NEW)); IF coalesce(NEW.id, OLD.id) % 2 = 0 THEN RETURN NULL; END IF; RETURN coalesce(NEW, OLD); END$$;
INSERT INTO merged_rates VALUES (1, 0), (2, 0), (3, 0), (4, 0);
CREATE TRIGGER a BEFORE INSERT OR UPDATE OF rate OR DELETE ON merged_rates FOR EACH ROW EXECUTE FUNCTION log_merge();
CREATE TRIGGER b AFTER INSERT OR UPDATE OR DELETE ON merged_rates FOR EACH ROW EXECUTE FUNCTION log_merge();
CREATE TRIGGER c BEFORE INSERT OR UPDATE OR DELETE ON merged_rates EXECUTE FUNCTION log_merge();
CREATE TRIGGER d AFTER INSERT OR UPDATE OR DELETE ON merged_rates EXECUTE FUNCTION log_merge();
MERGE INTO merged_rates USING generate_series(1, 6) n ON id = n WHEN MATCHED AND n < 3 THEN UPDATE SET rate = n WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (n, n);
SELECT event FROM merged_events;
SELECT event FROM merged_events WHERE event LIKE '%STATEMENT%' ORDER BY id;
SELECT * FROM merged_rates;
DO $$BEGIN PERFORM pg_notify('rates', 'a'); NOTIFY rates; MERGE INTO merged_rates USING (SELECT 7 n) s ON id = n WHEN NOT MATCHED THEN INSERT VALUES (n); END$$;
-- AFTER triggers and the events of foreign keys run in one order.
CREATE TABLE convoys (id int PRIMARY KEY, leader int REFERENCES convoys ON DELETE CASCADE);
CREATE TABLE convoy_ships (id int PRIMARY KEY, convoy int REFERENCES convoys ON DELETE CASCADE ON UPDATE SET NULL);
CREATE TABLE convoy_events (id serial, name text, ship_count bigint);
CREATE FUNCTION record_convoy_event() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO convoy_events (name, ship_count) SELECT TG_NAME, count(convoy) FROM convoy_ships; RETURN NULL; END';
CREATE TRIGGER "Early" AFTER DELETE OR UPDATE ON convoys FOR EACH ROW EXECUTE FUNCTION record_convoy_event();
CREATE TRIGGER late AFTER DELETE OR UPDATE ON convoys FOR EACH ROW EXECUTE FUNCTION record_convoy_event();
CREATE TRIGGER whole AFTER DELETE OR UPDATE ON convoys EXECUTE FUNCTION record_convoy_event();
CREATE TRIGGER ship AFTER DELETE OR UPDATE ON convoy_ships FOR EACH ROW EXECUTE FUNCTION record_convoy_event();
INSERT INTO convoys VALUES (1, NULL), (2, NULL), (3, 2), (4, 3), (5, NULL), (6, NULL);
INSERT INTO convoy_ships SELECT id, id FROM convoys;
DELETE FROM convoys WHERE id <= 2;
UPDATE convoys SET id = id + 10;
SELECT name, ship_count FROM convoy_events ORDER BY id;
CREATE FUNCTION add_next_convoy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO convoys VALUES (NEW.convoy + 1); RETURN NULL; END';
CREATE TRIGGER add_next_convoy AFTER INSERT ON convoy_ships FOR EACH ROW EXECUTE FUNCTION add_next_convoy();
INSERT INTO convoy_ships SELECT n, n FROM generate_series(16, 600) n;
INSERT INTO convoy_ships VALUES (700, 700); -- error 23503
DROP TABLE convoys, convoy_ships, convoy_events;
