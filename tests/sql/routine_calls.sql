-- Triggers and generated columns.
CREATE TABLE call_log (position serial, entry text);
CREATE FUNCTION log_call() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO call_log (entry) VALUES (concat_ws(' ', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_NAME, OLD, NEW)); RETURN coalesce(NEW, OLD); END $$;
CREATE TABLE charges (id int PRIMARY KEY, net int, note text, gross int NOT NULL GENERATED ALWAYS AS (net * 2) STORED); INSERT INTO charges VALUES (1, 10);
CREATE TRIGGER of_gross AFTER UPDATE OF gross ON charges FOR EACH ROW EXECUTE FUNCTION log_call(); CREATE TRIGGER statement_of_gross BEFORE UPDATE OF gross ON charges EXECUTE FUNCTION log_call();
UPDATE charges SET net = 11; UPDATE charges SET note = 'unrelated';
INSERT INTO charges VALUES (1, 12) ON CONFLICT (id) DO UPDATE SET net = excluded.net;
MERGE INTO charges USING (VALUES (13)) input (net) ON id = 1 WHEN MATCHED THEN UPDATE SET net = input.net;
CREATE TRIGGER before_row BEFORE INSERT OR UPDATE ON charges FOR EACH ROW EXECUTE FUNCTION log_call();
UPDATE charges SET note = 'beside a BEFORE trigger' RETURNING *;
INSERT INTO charges VALUES (1, 14), (2, 15) ON CONFLICT (id) DO UPDATE SET net = excluded.gross RETURNING *;
SELECT entry FROM call_log ORDER BY position;

-- A statement trigger fires once for each table and operation.
CREATE TABLE bookings (id int PRIMARY KEY); CREATE TABLE booking_items (id int PRIMARY KEY, booking_id int REFERENCES bookings ON DELETE CASCADE ON UPDATE CASCADE, parent_id int REFERENCES booking_items ON DELETE SET NULL);
INSERT INTO bookings SELECT generate_series(1, 7); INSERT INTO booking_items VALUES (1, 1, NULL), (2, 2, NULL), (3, 3, NULL), (5, 5, NULL), (6, 6, 1); DELETE FROM call_log;
CREATE TRIGGER a BEFORE INSERT OR UPDATE OR DELETE ON booking_items EXECUTE FUNCTION log_call(); CREATE TRIGGER b AFTER INSERT OR UPDATE OR DELETE ON booking_items EXECUTE FUNCTION log_call();
DELETE FROM bookings WHERE id <= 3;
SELECT entry FROM call_log;
DELETE FROM call_log; CREATE TRIGGER c AFTER INSERT OR UPDATE ON booking_items FOR EACH ROW EXECUTE FUNCTION log_call();
DELETE FROM bookings WHERE id = 4;
DELETE FROM bookings WHERE id = 4;
UPDATE bookings SET id = id + 10;
WITH first_item AS (INSERT INTO booking_items VALUES (7, 17) RETURNING id) INSERT INTO booking_items SELECT id + 1, 17 FROM first_item;
SELECT entry FROM call_log ORDER BY position;

-- Only the rows that are fetched call a function.
CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 100); CREATE TABLE claims (job_id int);
CREATE FUNCTION claim_job(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO claims VALUES (id) RETURNING job_id'; CREATE FUNCTION count_claims() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM claims'; CREATE FUNCTION count_latest_claims() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM claims';
BEGIN; DECLARE next_jobs NO SCROLL CURSOR FOR SELECT claim_job(id), count_claims(), count_latest_claims() FROM jobs; FETCH 2 next_jobs;
INSERT INTO claims VALUES (0); DELETE FROM jobs WHERE id = 3; SAVEPOINT fetched; FETCH 2 next_jobs;
ROLLBACK TO fetched; FETCH next_jobs;
COMMIT; SELECT * FROM claims;
DELETE FROM claims; DECLARE held_jobs NO SCROLL CURSOR WITH HOLD FOR SELECT claim_job(id) FROM jobs WHERE id < 5;
FETCH ALL held_jobs;
CLOSE held_jobs; SELECT * FROM claims;
DELETE FROM claims;
DO $$ DECLARE job int; BEGIN FOR job IN SELECT claim_job(id) FROM jobs LOOP EXIT WHEN job = 2; END LOOP; ASSERT FOUND; END $$;
DO $$ DECLARE job record; BEGIN FOR job IN EXECUTE 'SELECT claim_job(id) AS id, count_claims() AS count FROM jobs WHERE id < 6' LOOP DELETE FROM jobs WHERE id = job.id + 1; CONTINUE WHEN job.id = 1; INSERT INTO claims VALUES (job.count * 100 + count_claims()); END LOOP; END $$;
DO $$ DECLARE job int := 1; BEGIN FOR job IN SELECT claim_job(id) FROM jobs WHERE id < 0 LOOP END LOOP; ASSERT NOT FOUND AND job IS NULL; END $$;
DO $$ DECLARE job int; BEGIN FOR job IN SELECT claim_job(id) FROM jobs LOOP RAISE 'undone'; END LOOP; EXCEPTION WHEN OTHERS THEN INSERT INTO claims VALUES (-job); END $$;
DO $$ DECLARE job int; BEGIN FOR job IN SELECT claim_job(id) FROM jobs LOOP DROP TABLE jobs; END LOOP; END $$; -- error 55006
SELECT * FROM claims;
DO $$ DECLARE job int; BEGIN EXECUTE 'SELECT claim_job(id) FROM jobs' INTO job; SELECT claim_job(id) FROM jobs INTO job; END $$; SELECT count(*) FROM claims;

-- A parameter has the collation of the arguments, and no modifier.
CREATE TABLE quoted_prices (price numeric(6, 2), code varchar(3)); INSERT INTO quoted_prices VALUES (1.50, 'abc');
CREATE FUNCTION add_surcharge(amount anyelement) RETURNS anyelement LANGUAGE plpgsql AS $$ DECLARE copy amount%TYPE := amount * 1.001; BEGIN amount := copy * 1.001; RETURN amount; END $$;
CREATE FUNCTION add_suffix(value anyelement) RETURNS anyelement LANGUAGE plpgsql AS $$ BEGIN value := value || '-suffix'; RETURN value; END $$;
SELECT add_surcharge(price), add_suffix(code) FROM quoted_prices;
CREATE FUNCTION to_upper(first text, second text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE copy text := 'ä'; BEGIN RETURN upper(first) || upper(second) || upper(copy) || upper('ö') || upper(first COLLATE "default"); END $$;
SELECT to_upper('é' COLLATE "C", 'ü'), to_upper('é', 'ü');

-- CALL in PL/pgSQL.
CREATE PROCEDURE divide(dividend int, INOUT divisor int, OUT remainder int) LANGUAGE plpgsql AS $$ BEGIN remainder := dividend % divisor; divisor := dividend / divisor; END $$;
DO $$ DECLARE first int := 5; second int; BEGIN PERFORM WHERE false; CALL divide(17, first, second); ASSERT (first, second, FOUND) = (3, 2, false); CALL divide(remainder => first, dividend => 9, divisor => second); ASSERT (first, second) = (1, 4); END $$;
DO $$ DECLARE first int := 5; BEGIN CALL divide(17, first, 1); END $$; -- error 42601

-- A plain SET outlives the SET clause of its function.
CREATE FUNCTION choose_tenant(is_local boolean) RETURNS text LANGUAGE sql SET tenant.id = '0' AS $$ SELECT set_config('tenant.id', '7', is_local) $$; SET tenant.id = '1';
SELECT choose_tenant(true), current_setting('tenant.id');
SELECT choose_tenant(false), current_setting('tenant.id');

-- An INSERT with many rows checks each unique value before the next call.
CREATE TABLE slots (id int PRIMARY KEY, slot int UNIQUE); CREATE FUNCTION free_slot(number int) RETURNS int LANGUAGE sql AS 'DELETE FROM slots WHERE slot = number; SELECT number';
INSERT INTO slots SELECT n, free_slot(n % 5) FROM generate_series(1, 30) n;

-- A row variable and a result follow a change of their row type.
CREATE TABLE altered_ledger (id int, unused text, note text); INSERT INTO altered_ledger VALUES (1, 'unused', 'note'); CREATE TABLE copied_notes (note text);
DO $$ DECLARE earlier altered_ledger; later altered_ledger%ROWTYPE; BEGIN SELECT * INTO earlier FROM altered_ledger; ALTER TABLE altered_ledger DROP unused, ADD extra text DEFAULT 'extra'; SELECT * INTO later FROM altered_ledger; INSERT INTO copied_notes VALUES (earlier.note), (later.note), (later.extra); END $$;
SELECT * FROM copied_notes;

-- The query of CREATE TABLE AS sees variables.
CREATE FUNCTION copy_jobs(last_id int) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE job record; BEGIN SELECT 'name' AS name INTO job; CREATE TEMP TABLE first_jobs ON COMMIT DROP AS SELECT id, job.name FROM jobs WHERE id <= last_id; EXECUTE 'CREATE TEMP TABLE second_jobs ON COMMIT DROP AS SELECT * FROM first_jobs WHERE id > $1' USING 1; RETURN (SELECT count(name) FROM second_jobs); END $$;
SELECT copy_jobs(10);
DO $$ DECLARE id int := 1; BEGIN CREATE TABLE all_jobs AS SELECT * FROM jobs WHERE jobs.id = id; END $$; -- error 42702
CREATE FUNCTION store_value(value numeric) RETURNS void LANGUAGE sql AS 'CREATE TABLE stored_values AS SELECT value'; SELECT store_value(1.5); SELECT * FROM stored_values;
