-- Roles and memberships.
CREATE ROLE modeler LOGIN NOINHERIT
CREATE ROLE readers
CREATE USER ana PASSWORD 'first secret' IN ROLE readers
CREATE USER app NOSUPERUSER NOCREATEDB NOCREATEROLE CONNECTION LIMIT -1
CREATE ROLE "Odd Name" ROLE modeler
CREATE ROLE ana -- error 42710
CREATE ROLE pg_other -- error 42939
CREATE ROLE other LOGIN NOLOGIN -- error 42601
CREATE ROLE other IN ROLE absent -- error 42704
GRANT ana TO readers -- error 0LP01
GRANT readers TO modeler
GRANT readers TO modeler
GRANT readers TO PUBLIC -- error 42704
ALTER ROLE absent LOGIN -- error 42704
ALTER ROLE pg_read_all_data LOGIN -- error 42939
DROP ROLE pg_read_all_data -- error 2BP01
DROP ROLE CURRENT_USER -- error 22023
DROP ROLE sidedb -- error 55006
DROP ROLE IF EXISTS absent
BEGIN; CREATE ROLE other; ROLLBACK
DROP ROLE other -- error 42704
SELECT rolname, rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, rolreplication, rolconnlimit, rolpassword, rolbypassrls FROM pg_roles WHERE rolname !~ '^pg_' OR rolname ~ '_all_data' ORDER BY 1
SELECT usename, usesuper, usecreatedb FROM pg_user ORDER BY 1
SELECT roleid::regrole::text, member::regrole::text, admin_option, inherit_option FROM pg_auth_members WHERE member::regrole::text !~ '^pg_' ORDER BY 1, 2
SELECT pg_has_role('ana', 'readers', 'USAGE'), pg_has_role('modeler', 'readers', 'USAGE'), pg_has_role('modeler', 'readers', 'MEMBER'), pg_has_role('app', 'readers', 'SET')

-- Grants.
CREATE TABLE lanes (id serial PRIMARY KEY, name text UNIQUE, price int)
CREATE TABLE margins (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, lane int REFERENCES lanes ON DELETE CASCADE, amount int)
CREATE VIEW margin_totals AS SELECT sum(amount) AS total FROM margins
CREATE SEQUENCE tickets
CREATE SCHEMA private
CREATE TABLE private.salaries (id int PRIMARY KEY)
INSERT INTO lanes (name, price) VALUES ('a', 1), ('b', 2), ('c', 3)
INSERT INTO margins (lane, amount) VALUES (1, 10), (2, 20)
GRANT SELECT ON lanes, margin_totals, private.salaries TO readers
GRANT INSERT, UPDATE, DELETE ON lanes TO app
GRANT INSERT ON margins TO app, "Odd Name"
GRANT USAGE ON lanes TO app -- error 0LP01
GRANT DELETE ON SEQUENCE tickets TO app -- error 0LP01
GRANT frobnicate ON lanes TO app -- error 42601
GRANT SELECT ON SEQUENCE lanes TO app -- error 42809
GRANT SELECT ON lanes_pkey TO app -- error 42809
GRANT SELECT ON absent TO app -- error 42P01
GRANT SELECT ON lanes TO absent -- error 42704
GRANT USAGE ON SCHEMA absent TO app -- error 3F000
GRANT CONNECT ON DATABASE postgres TO app
DROP ROLE app -- error 2BP01
SELECT relname, relowner::regrole::text, relacl::text FROM pg_class WHERE relname IN ('lanes', 'margins', 'tickets', 'lanes_pkey') ORDER BY 1
SELECT has_table_privilege('ana', 'lanes', 'SELECT'), has_table_privilege('ana', 'lanes', 'insert, UPDATE'), has_table_privilege('app', 'lanes', 'select, delete'), has_table_privilege('public', 'lanes', 'SELECT'), has_table_privilege('ana', 'lanes', 'SELECT WITH GRANT OPTION'), has_table_privilege('ana', 'pg_class', 'SELECT'), has_table_privilege('ana', 1::oid, 'SELECT')
SELECT has_schema_privilege('ana', 'private', 'USAGE'), has_schema_privilege('ana', 'public', 'USAGE'), has_schema_privilege('ana', 'public', 'CREATE'), has_sequence_privilege('app', 'tickets', 'USAGE'), has_database_privilege('app', current_database(), 'CREATE'), has_column_privilege('ana', 'lanes', 'name', 'SELECT')
SELECT has_table_privilege('ana', 'lanes', 'USAGE') -- error 22023
SELECT has_table_privilege('absent', 'lanes', 'SELECT') -- error 42704
SELECT has_sequence_privilege('ana', 'lanes', 'USAGE') -- error 42809
SELECT has_column_privilege('lanes', 'absent', 'SELECT') -- error 42703
SELECT has_column_privilege('lanes', 9::int2, 'SELECT')

-- An analyst reads what was granted, and changes nothing.
SET SESSION AUTHORIZATION ana
SELECT current_user, session_user, current_setting('is_superuser')
SELECT * FROM lanes ORDER BY id
SELECT * FROM margin_totals
SELECT count(*) FROM margins -- error 42501
SELECT * FROM lanes WHERE id IN (SELECT lane FROM margins) -- error 42501
SELECT * FROM (WITH margins AS (SELECT 1 AS one) SELECT * FROM margins) AS shadowed
SELECT count(*) FROM margins, pg_database -- error 42501
SELECT * FROM private.salaries -- error 42501
SELECT table_name::text FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1
SELECT DISTINCT table_name::text FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1
EXPLAIN SELECT * FROM margins -- error 42501
(SELECT * FROM lanes FOR UPDATE) -- error 42501
(SELECT nextval('tickets')) -- error 42501
(SELECT setval('tickets', 5)) -- error 42501
(SELECT nextval('margins_id_seq')) -- error 42501
INSERT INTO lanes VALUES (9, 'z', 0) -- error 42501
UPDATE lanes SET price = 0 -- error 42501
DELETE FROM lanes -- error 42501
WITH deleted AS (DELETE FROM lanes RETURNING id) SELECT * FROM deleted -- error 42501
TRUNCATE margins -- error 42501
COPY lanes FROM STDIN -- error 42501
BEGIN; LOCK lanes IN ACCESS SHARE MODE; COMMIT
LOCK lanes IN ROW EXCLUSIVE MODE; SELECT 1 -- error 42501
LOCK margins IN ACCESS SHARE MODE; SELECT 1 -- error 42501
DECLARE hidden CURSOR WITH HOLD FOR SELECT * FROM margins -- error 42501
CREATE TABLE own (id int) -- error 42501
CREATE TABLE own AS SELECT 1 -- error 42501
CREATE VIEW own AS SELECT 1 -- error 42501
CREATE SEQUENCE own -- error 42501
CREATE SCHEMA own -- error 42501
CREATE INDEX ON lanes (price) -- error 42501
ALTER TABLE lanes ADD note text -- error 42501
ALTER TABLE lanes RENAME TO own -- error 42501
ALTER TABLE lanes OWNER TO ana -- error 42501
ALTER INDEX lanes_pkey RENAME TO own -- error 42501
ALTER SEQUENCE tickets RESTART -- error 42501
ALTER SCHEMA public RENAME TO own -- error 42501
ALTER SCHEMA public OWNER TO ana -- error 42501
COMMENT ON TABLE lanes IS 'own' -- error 42501
COMMENT ON SCHEMA public IS 'own' -- error 42501
DROP TABLE margins -- error 42501
DROP VIEW margin_totals -- error 42501
DROP SEQUENCE tickets -- error 42501
DROP SCHEMA private CASCADE -- error 42501
GRANT SELECT ON margins TO ana -- error 42501
GRANT INSERT ON lanes TO ana
GRANT ALL ON ALL TABLES IN SCHEMA public TO ana -- error 42501
SELECT has_table_privilege('lanes', 'INSERT')
GRANT app TO ana -- error 42501
GRANT absent TO ana -- error 42704
CREATE ROLE other -- error 42501
ALTER ROLE ana SUPERUSER -- error 42501
ALTER ROLE ana PASSWORD 'second secret' SUPERUSER -- error 42501
ALTER ROLE app PASSWORD 'stolen' -- error 42501
ALTER ROLE app RENAME TO other -- error 42501
ALTER ROLE ana PASSWORD 'second secret'
DROP ROLE app -- error 42501
REASSIGN OWNED BY app TO ana -- error 42501
DROP OWNED BY app -- error 42501
ALTER DEFAULT PRIVILEGES FOR ROLE app GRANT SELECT ON TABLES TO ana -- error 42501
SET ROLE app -- error 42501
SET ROLE sidedb -- error 42501
SET ROLE absent -- error 22023
(SELECT set_config('role', 'app', false)) -- error 42501
SET ROLE readers
SELECT current_user, session_user
RESET ALL
SELECT current_user
SET ROLE NONE

-- Reading a column of the target needs SELECT. Foreign keys and identity columns need nothing.
SET SESSION AUTHORIZATION app
INSERT INTO lanes (name) VALUES ('d') -- error 42501
INSERT INTO lanes VALUES (10, 'd', 4)
INSERT INTO lanes VALUES (11, 'e', 5) RETURNING 1
INSERT INTO lanes VALUES (12, 'f', 6) RETURNING id -- error 42501
INSERT INTO lanes VALUES (10, 'd', 4) ON CONFLICT DO NOTHING
INSERT INTO lanes VALUES (10, 'd', 4) ON CONFLICT (id) DO UPDATE SET price = 0 -- error 42501
INSERT INTO lanes SELECT id + 20, NULL, amount FROM margins -- error 42501
INSERT INTO margins (lane, amount) VALUES (3, 30)
-- offload off: an offloaded UPDATE or DELETE needs SELECT.
UPDATE lanes SET price = 7
UPDATE lanes SET price = price + 1 -- error 42501
UPDATE lanes SET price = 8 WHERE id = 1 -- error 42501
DELETE FROM lanes WHERE lanes IS NULL -- error 42501
BEGIN; DELETE FROM lanes; ROLLBACK
-- offload on
SET SESSION AUTHORIZATION DEFAULT
GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO app
GRANT SELECT ON margins TO app
SET ROLE app
INSERT INTO lanes (name) VALUES ('g')
INSERT INTO margins OVERRIDING SYSTEM VALUE VALUES (1, 1, 0) ON CONFLICT (id) DO UPDATE SET amount = 0 -- error 42501
(SELECT nextval('tickets'), currval('tickets'))
(SELECT setval('tickets', 5)) -- error 42501

-- A prepared statement is checked at each execution.
PREPARE count_margins AS SELECT count(*) FROM margins
EXECUTE count_margins
SET ROLE ana
EXECUTE count_margins -- error 42501
SET ROLE NONE
REVOKE SELECT ON margins FROM app
SET ROLE app
EXECUTE count_margins -- error 42501
SET ROLE NONE
BEGIN; SET LOCAL ROLE ana; COMMIT
SELECT current_user

-- Owners, views and default privileges.
GRANT CREATE ON SCHEMA public TO modeler
CREATE SCHEMA AUTHORIZATION modeler
ALTER DEFAULT PRIVILEGES FOR ROLE modeler IN SCHEMA public GRANT SELECT ON TABLES TO readers
ALTER DEFAULT PRIVILEGES FOR ROLE modeler GRANT USAGE ON SEQUENCES TO app
SELECT defaclrole::regrole::text, defaclnamespace <> 0, defaclobjtype, defaclacl::text FROM pg_default_acl ORDER BY 3
SET SESSION AUTHORIZATION modeler
SELECT * FROM lanes -- error 42501
CREATE TABLE drafts (id serial PRIMARY KEY)
CREATE TABLE public.forecasts (id serial PRIMARY KEY, lane int)
CREATE TABLE copied AS SELECT * FROM margins -- error 42501
CREATE TABLE copied (LIKE margins) -- error 42501
ALTER TABLE forecasts ADD FOREIGN KEY (lane) REFERENCES lanes -- error 42501
ALTER TABLE forecasts SET SCHEMA private -- error 42501
ALTER TABLE forecasts OWNER TO app -- error 42501
CREATE SEQUENCE public.attached OWNED BY lanes.id -- error 55000
CREATE OR REPLACE VIEW public.margin_totals AS SELECT 1::bigint AS total -- error 42501
CREATE VIEW public.leaked AS SELECT * FROM margins
SELECT * FROM leaked -- error 42501
INSERT INTO forecasts (lane) VALUES (1)
TRUNCATE forecasts
CREATE INDEX ON forecasts (lane)
ALTER TABLE forecasts ALTER lane TYPE bigint
SELECT relname, relnamespace::regnamespace::text, pg_get_userbyid(relowner), relacl::text FROM pg_class WHERE relname ~ '^(drafts|forecasts|leaked)' ORDER BY 1
SET SESSION AUTHORIZATION DEFAULT
SELECT * FROM leaked -- error 42501
GRANT SELECT ON margins TO modeler
SET ROLE ana
SELECT * FROM forecasts
SELECT count(*) FROM leaked
SET ROLE NONE
ALTER TABLE forecasts OWNER TO app
ALTER SEQUENCE forecasts_id_seq OWNER TO ana -- error 0A000
SELECT relname, pg_get_userbyid(relowner), relacl::text FROM pg_class WHERE relname ~ '^forecasts' ORDER BY 1
SELECT tablename, tableowner FROM pg_tables WHERE tablename IN ('forecasts', 'lanes') ORDER BY 1
SELECT nspname, nspowner::regrole::text, nspacl::text FROM pg_namespace WHERE nspname IN ('modeler', 'private') ORDER BY 1
SELECT classid::regclass::text, relname, objsubid, refclassid, pg_get_userbyid(refobjid), deptype, dbid = 0 FROM pg_shdepend LEFT JOIN pg_class c ON c.oid = objid AND classid = 'pg_class'::regclass
GRANT TRUNCATE ON lanes TO app
SET ROLE app
TRUNCATE lanes CASCADE -- error 42501
SET ROLE NONE

-- The predefined roles, PUBLIC, and dropping roles.
GRANT pg_read_all_data TO ana
SET ROLE ana
SELECT count(*) FROM private.salaries, margins
DELETE FROM margins -- error 42501
SET ROLE NONE
REVOKE pg_read_all_data FROM ana
REVOKE USAGE ON SCHEMA public FROM PUBLIC
SET ROLE ana
SELECT * FROM public.lanes -- error 42501
SET ROLE NONE
GRANT USAGE ON SCHEMA public TO PUBLIC
ALTER ROLE "Odd Name" RENAME TO renamed
SELECT has_table_privilege('renamed', 'margins', 'INSERT')
DROP ROLE modeler -- error 2BP01
REASSIGN OWNED BY modeler, app TO sidedb
DROP OWNED BY modeler; DROP OWNED BY app
DROP ROLE modeler, app
DROP TABLE margins CASCADE
DROP ROLE renamed
SELECT rolname FROM pg_roles WHERE rolname !~ '^pg_' ORDER BY 1

-- Locking through a view needs UPDATE on the view, and its owner needs UPDATE on the table.
CREATE ROLE locker; CREATE TABLE locked_rows AS SELECT 1 AS id; CREATE VIEW locked_view AS SELECT * FROM locked_rows
GRANT SELECT ON locked_view TO locker; GRANT UPDATE ON locked_rows TO locker
RESET ROLE; SET LOCAL ROLE locker; SELECT * FROM locked_view FOR UPDATE -- error 42501
GRANT UPDATE ON locked_view TO locker; REVOKE UPDATE ON locked_rows FROM locker
RESET ROLE; SET LOCAL ROLE locker; SELECT * FROM locked_view FOR UPDATE

-- The default privileges for all schemas include those of PUBLIC.
RESET SESSION AUTHORIZATION; CREATE ROLE authors; CREATE ROLE callers
ALTER DEFAULT PRIVILEGES FOR ROLE authors GRANT EXECUTE ON FUNCTIONS TO callers
SELECT unnest(defaclacl)::text FROM pg_default_acl WHERE defaclrole = 'authors'::regrole
ALTER DEFAULT PRIVILEGES FOR ROLE authors REVOKE EXECUTE ON FUNCTIONS FROM callers; DROP ROLE authors, callers

-- Copying the type of a column needs USAGE on its table's schema.
CREATE ROLE copier; CREATE SCHEMA vault; CREATE TABLE vault.keys (id int); CREATE SCHEMA AUTHORIZATION copier
RESET ROLE; SET LOCAL ROLE copier; DO $$ DECLARE id vault.keys.id%TYPE; BEGIN END $$ -- error 42501
RESET ROLE; SET LOCAL ROLE copier; CREATE FUNCTION f(vault.keys.id%TYPE) RETURNS int LANGUAGE sql AS 'SELECT 1' -- error 42501
RESET ROLE; SET LOCAL ROLE copier; CREATE FUNCTION f() RETURNS vault.keys.id%TYPE LANGUAGE sql AS 'SELECT 1' -- error 42501
GRANT USAGE ON SCHEMA vault TO copier
RESET ROLE; SET LOCAL ROLE copier; DO $$ DECLARE id vault.keys.id%TYPE; BEGIN END $$
DROP SCHEMA vault, copier CASCADE; DROP ROLE copier
