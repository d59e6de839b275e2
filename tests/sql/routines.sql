CREATE TABLE wallets (id serial PRIMARY KEY, owner varchar(10) UNIQUE, balance numeric(10,2) DEFAULT 0);
INSERT INTO wallets (owner, balance) VALUES ('ann', 10), ('bob', 20);
CREATE FUNCTION add_fee(amount numeric, rate numeric DEFAULT 0.1) RETURNS numeric LANGUAGE sql IMMUTABLE STRICT AS 'SELECT amount * (1 + $2)';
CREATE FUNCTION add_fee(amount text) RETURNS text LANGUAGE sql AS $$ SELECT amount || ' plus fee' $$;
CREATE FUNCTION add_fee(other text) RETURNS text LANGUAGE sql AS 'SELECT 1'; -- error 42723
CREATE OR REPLACE FUNCTION add_fee(amount text) RETURNS int LANGUAGE sql AS 'SELECT 1'; -- error 42P13
CREATE FUNCTION broken() RETURNS int LANGUAGE sql AS 'SELECT now()'; -- error 42P13
CREATE FUNCTION broken() RETURNS int LANGUAGE sql AS 'SELECT 1 FROM nowhere'; -- error 42P01
CREATE FUNCTION broken() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1 END'; -- error 42601
SELECT add_fee(balance), add_fee(rate => 0.5, amount => balance), public.add_fee(owner), add_fee(NULL::int) FROM wallets;
SELECT add_fee(true); -- error 42883
SELECT add_fee(balance), count(*) FROM wallets GROUP BY add_fee(balance);
CREATE FUNCTION lower(number int) RETURNS int LANGUAGE sql AS 'SELECT number - 1';
SELECT lower(5), lower('ÀB');
CREATE FUNCTION rich_wallets(minimum numeric) RETURNS SETOF wallets LANGUAGE sql STABLE AS 'SELECT * FROM wallets WHERE balance >= minimum ORDER BY id';
SELECT * FROM rich_wallets(15);
SELECT w.id, r.owner FROM wallets w, rich_wallets(w.balance) r;
SELECT (rich_wallets(0)).owner;
CREATE FUNCTION split_amount(total int, OUT half int, OUT rest int) LANGUAGE plpgsql AS 'BEGIN half := total / 2; rest = total - half; END';
SELECT split_amount(5), (split_amount(7)).rest, * FROM split_amount(9);
CREATE FUNCTION sum_all(VARIADIC numbers int[]) RETURNS int LANGUAGE plpgsql AS $$ DECLARE total int := 0; number int; BEGIN FOREACH number IN ARRAY numbers LOOP total := total + number; END LOOP; RETURN total; END $$;
SELECT sum_all(1, 2, 3), sum_all(VARIADIC ARRAY[4, 5]);
CREATE FUNCTION first_of(anyarray) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN $1[1]; END';
SELECT first_of(ARRAY[1, 2]), first_of(ARRAY['a']);
CREATE FUNCTION factorial_of(n int) RETURNS numeric LANGUAGE plpgsql AS 'BEGIN IF n <= 1 THEN RETURN 1; ELSIF n = 2 THEN RETURN 2; ELSE RETURN n * factorial_of(n - 1); END IF; END';
SELECT factorial_of(30);
SELECT factorial_of(1000000); -- error 54001
CREATE FUNCTION list_steps(n int) RETURNS TABLE (step int, remark text) LANGUAGE plpgsql AS $$ DECLARE w record; squares int[]; BEGIN <<steps>> FOR i IN REVERSE n..1 BY 2 LOOP CONTINUE WHEN i = 5; step := i; squares[i] := i * i; CASE i WHEN 1, 3 THEN remark := 'small'; ELSE remark := CASE WHEN i > 7 THEN 'large' END; END CASE; WHILE true LOOP EXIT steps WHEN i < 2; EXIT; END LOOP; RETURN NEXT; END LOOP; FOR w IN SELECT * FROM wallets ORDER BY id LOOP step := w.id; remark := w.owner || found; RETURN NEXT; END LOOP; RETURN QUERY SELECT 0, squares::text; RETURN QUERY EXECUTE format('SELECT id, $1 FROM %I', 'wallets') USING 'dynamic'::text; END $$;
SELECT * FROM list_steps(9) WITH ORDINALITY;
CREATE FUNCTION open_wallet(name wallets.owner%TYPE, OUT wallet wallets, OUT failure text) LANGUAGE plpgsql AS $$ BEGIN UPDATE wallets SET balance = balance + 1; INSERT INTO wallets (owner) VALUES (name) RETURNING * INTO wallet; EXCEPTION WHEN unique_violation OR string_data_right_truncation THEN GET STACKED DIAGNOSTICS failure = PG_EXCEPTION_DETAIL; failure := SQLSTATE || failure; END $$;
SELECT (result.wallet).*, result.failure FROM open_wallet('cy') AS result;
SELECT (result.wallet).*, result.failure FROM open_wallet('cy') AS result;
SELECT * FROM wallets;
SELECT owner, balance, (open_wallet(owner || '2')).failure FROM wallets ORDER BY id;
SELECT * FROM wallets;
CREATE FUNCTION get_balance(name text) RETURNS numeric LANGUAGE plpgsql STABLE AS $$ DECLARE w wallets%ROWTYPE; BEGIN SELECT * INTO STRICT w FROM wallets WHERE owner LIKE name; RETURN w.balance; END $$;
SELECT get_balance('ann');
SELECT get_balance('nobody'); -- error P0002
SELECT get_balance('%'); -- error P0003
CREATE FUNCTION write_stably() RETURNS void LANGUAGE plpgsql STABLE AS 'BEGIN DELETE FROM wallets; END';
SELECT write_stably(); -- error 0A000
CREATE FUNCTION find_owner(owner text) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT id FROM wallets WHERE owner = owner); END';
SELECT find_owner('ann'); -- error 42702
CREATE OR REPLACE FUNCTION find_owner(owner text) RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM FROM wallets w WHERE w.owner = find_owner.owner; IF found THEN RETURN ''1''; END IF; END';
SELECT find_owner('ann');
SELECT find_owner('nobody'); -- error 2F005
DO $$ BEGIN RAISE EXCEPTION 'amount % is 100%% wrong', 5 USING ERRCODE = 'check_violation', HINT = 'none'; END $$; -- error 23514
DO $$ BEGIN RAISE 'plain'; END $$; -- error P0001
DO $$ BEGIN ASSERT 1 = 2; EXCEPTION WHEN OTHERS THEN NULL; END $$; -- error P0004
DO $$ BEGIN PERFORM 1 / 0; EXCEPTION WHEN data_exception THEN RAISE NOTICE '%', SQLERRM; RAISE; END $$; -- error 22012
DO $$ BEGIN SELECT 1; END $$; -- error 42601
DO $$ DECLARE fixed CONSTANT int := 1; BEGIN fixed := 2; END $$; -- error 22005
DO $$ BEGIN ALTER TABLE wallets ADD balance numeric; EXCEPTION WHEN duplicate_column THEN CREATE TABLE audit_notes (note text); END $$;
DO $$ DECLARE changed int; BEGIN BEGIN CREATE TABLE wallet_notes (); SET application_name = 'undone'; DELETE FROM wallets; RAISE division_by_zero; EXCEPTION WHEN SQLSTATE '22012' THEN NULL; END; UPDATE wallets SET balance = 5 WHERE id < 3; GET DIAGNOSTICS changed = ROW_COUNT; EXECUTE 'INSERT INTO audit_notes VALUES ($1); INSERT INTO audit_notes VALUES (2)' USING changed; END $$;
SELECT note, to_regclass('wallet_notes')::text, current_setting('application_name') = 'undone' FROM audit_notes;
BEGIN;
SAVEPOINT before_block;
DO $$ BEGIN INSERT INTO audit_notes VALUES ('kept'); BEGIN INSERT INTO audit_notes VALUES ('undone'); RAISE 'failure'; EXCEPTION WHEN raise_exception THEN END; END $$;
SELECT * FROM audit_notes;
ROLLBACK TO before_block;
COMMIT;
SELECT * FROM audit_notes;
CREATE FUNCTION drop_notes() RETURNS int LANGUAGE plpgsql AS 'BEGIN DROP TABLE audit_notes; RETURN 1; END';
SELECT drop_notes() FROM audit_notes; -- error 55006
CREATE PROCEDURE pay(name text, INOUT amount numeric) LANGUAGE plpgsql AS 'BEGIN UPDATE wallets SET balance = balance + amount WHERE owner = name RETURNING balance INTO amount; END';
CALL pay('ann', 2.5);
CALL add_fee(1); -- error 42809
SELECT pay('ann', 1); -- error 42809
CREATE TABLE wallet_fees (amount numeric DEFAULT add_fee(10) CHECK (add_fee(amount) < 100));
CREATE VIEW fee_totals AS SELECT add_fee FROM (SELECT add_fee(amount) FROM wallet_fees) AS totals;
ALTER FUNCTION add_fee(numeric, numeric) RENAME TO with_fee;
INSERT INTO wallet_fees DEFAULT VALUES;
INSERT INTO wallet_fees VALUES (95); -- error 23514
CREATE OR REPLACE FUNCTION with_fee(amount numeric, rate numeric DEFAULT 0.1) RETURNS numeric LANGUAGE sql AS 'SELECT amount';
INSERT INTO wallet_fees VALUES (95), (DEFAULT);
SELECT * FROM fee_totals;
DROP FUNCTION with_fee; -- error 2BP01
DROP FUNCTION with_fee CASCADE;
SELECT pg_get_functiondef(oid), pg_get_function_identity_arguments(oid), proargnames, proargmodes, provolatile, oid::regprocedure::text FROM pg_proc WHERE proname IN ('rich_wallets', 'split_amount', 'sum_all', 'list_steps', 'pay');
CREATE ROLE wallet_reader;
CREATE FUNCTION count_wallets() RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = public SET TimeZone = 'CET' AS $$ SELECT count(*) || current_user || current_setting('TimeZone') FROM wallets $$;
CREATE FUNCTION become_reader() RETURNS text LANGUAGE sql SECURITY DEFINER AS $$ SELECT set_config('role', 'wallet_reader', false) $$;
REVOKE EXECUTE ON FUNCTION sum_all FROM PUBLIC;
SET ROLE wallet_reader;
SELECT count_wallets(), current_user, current_setting('TimeZone');
SELECT become_reader(); -- error 42501
SELECT get_balance('ann'); -- error 42501
SELECT sum_all(1); -- error 42501
DROP FUNCTION count_wallets; -- error 42501
RESET ROLE;
CREATE FUNCTION pg_temp.get_one() RETURNS int LANGUAGE sql AS 'SELECT 1';
SELECT pg_temp.get_one();
SELECT get_one(); -- error 42883
DROP TABLE wallets; -- error 2BP01
DROP TABLE wallets CASCADE;
SELECT * FROM rich_wallets(1); -- error 42883
DROP FUNCTION lower(int);

-- Built-in functions that are not plain scalar functions, and users' functions of their names.
CALL sum(1); -- error 42809
CALL generate_series(1, 2); -- error 42809
CALL row_number(); -- error 42809
CALL "ARRAY ELEMENT"(1); -- error 42883
CREATE FUNCTION bit_or(text) RETURNS text LANGUAGE sql AS 'SELECT $1'; CREATE PROCEDURE take_number(int) LANGUAGE sql AS 'SELECT 1';
CALL take_number(bit_or(1)); -- error 42803
SELECT * FROM bit_or(1); -- error 42803
CREATE FUNCTION "ARRAY ELEMENT"(text, text, text) RETURNS text LANGUAGE sql AS 'SELECT $1';
SELECT "ARRAY ELEMENT"(1, 2); -- error 42883
DROP FUNCTION bit_or(text), "ARRAY ELEMENT";

-- Overloads of built-in functions.
CREATE SCHEMA overloads; CREATE TABLE overloads.ports (id int PRIMARY KEY, name varchar); INSERT INTO overloads.ports VALUES (1, 'Oslo'); SET search_path = overloads;
SELECT lower(name) FROM ports WHERE id = 1;
CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE sql AS $$ SELECT 'overload' $$; CREATE FUNCTION pi() RETURNS float8 LANGUAGE sql AS 'SELECT 3';
SELECT lower(name) FROM ports WHERE id = 1;
SELECT pi();
SET search_path = overloads, pg_catalog;
SELECT pi(), pg_catalog.pi();
RESET search_path; DROP SCHEMA overloads CASCADE;

-- Overloads for row types, and in several schemas.
CREATE TABLE left_rows (id int); CREATE TABLE right_rows (id int); INSERT INTO left_rows VALUES (1); INSERT INTO right_rows VALUES (2); CREATE FUNCTION label_row(left_rows) RETURNS text LANGUAGE sql AS $$ SELECT 'left' || ($1).id $$;
SELECT label_row(right_rows) FROM right_rows; -- error 42883
SELECT label_row(ROW(3));
CREATE FUNCTION label_row(right_rows) RETURNS text LANGUAGE sql AS $$ SELECT 'right' || ($1).id $$;
SELECT label_row(left_rows), label_row(right_rows) FROM left_rows, right_rows;
CREATE SCHEMA earlier; CREATE SCHEMA later; SET search_path = earlier, later, earlier;
CREATE FUNCTION earlier.collect(VARIADIC int[]) RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE FUNCTION later.collect(int) RETURNS int LANGUAGE sql AS 'SELECT 2';
CREATE FUNCTION earlier.complete(int, int DEFAULT 1) RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE FUNCTION later.complete(int) RETURNS int LANGUAGE sql AS 'SELECT 2';
CREATE FUNCTION earlier.named(a int) RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE FUNCTION later.named(b int) RETURNS int LANGUAGE sql AS 'SELECT 2';
SELECT collect(0), complete(0), named(0), named(b => 0);
RESET search_path; DROP SCHEMA earlier, later CASCADE;

-- A function reads the table that its statement rewrites.
CREATE TABLE categories (id int PRIMARY KEY, parent int, name text UNIQUE); INSERT INTO categories VALUES (1, 3, 'a'), (2, 1, 'b'), (3, NULL, 'c');
CREATE FUNCTION get_category_name(int) RETURNS text STABLE LANGUAGE sql AS 'SELECT name FROM categories WHERE id = $1'; CREATE FUNCTION get_last_category() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT id FROM categories WHERE name = 'c'); END $$;
ALTER TABLE categories ALTER parent TYPE text USING get_category_name(parent);
ALTER TABLE categories ADD last_id int DEFAULT get_last_category();
SELECT * FROM categories;
CREATE TABLE canceled_steps (name text);
DO $$ BEGIN INSERT INTO canceled_steps VALUES ('undone'); PERFORM pg_cancel_backend(pg_backend_pid()); PERFORM pg_sleep(600); EXCEPTION WHEN query_canceled THEN INSERT INTO canceled_steps VALUES ('handled'); END $$;
TABLE canceled_steps;
DO $$ DECLARE amount int; BEGIN amount['a'] := 1; END $$ -- error 42804
