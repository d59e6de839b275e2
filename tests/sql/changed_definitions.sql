-- Indexes, foreign keys, variables and plans after DDL on what they depend on.
CREATE TABLE towns (id int PRIMARY KEY, name varchar(20) COLLATE "C");
CREATE INDEX ON towns (upper(name));
CREATE UNIQUE INDEX ON towns (name) WHERE name ILIKE 'å%';
INSERT INTO towns VALUES (1, 'Århus'), (2, 'århus');
ALTER TABLE towns ALTER name TYPE varchar(30);
SELECT id FROM towns WHERE upper(name) = 'ÅRHUS' ORDER BY id;
INSERT INTO towns VALUES (3, 'Århus'); -- error 23505
ALTER TABLE towns ALTER name TYPE varchar(30) COLLATE "C";
SELECT id FROM towns WHERE upper(name) = 'åRHUS';
INSERT INTO towns VALUES (3, 'Århus');
ALTER TABLE towns ALTER name TYPE varchar(30); -- error 23505

CREATE FUNCTION pass_town_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER pass_name BEFORE UPDATE OF name ON towns FOR EACH ROW WHEN (NEW.id > 9) EXECUTE FUNCTION pass_town_row();
ALTER TABLE towns ALTER id TYPE text; -- error 0A000
ALTER TABLE towns ALTER name TYPE text COLLATE "C"; -- error 0A000
DROP TRIGGER pass_name ON towns;

CREATE TABLE town_routes (id int PRIMARY KEY, origin int REFERENCES towns, destination int);
INSERT INTO town_routes VALUES (1, 1, 2);
ALTER TABLE town_routes DISABLE TRIGGER ALL;
ALTER TABLE town_routes ADD FOREIGN KEY (destination) REFERENCES towns;
CREATE TABLE town_stops (route int REFERENCES town_routes ON DELETE CASCADE);
INSERT INTO town_stops VALUES (1);
INSERT INTO town_routes VALUES (2, 9, 1);
INSERT INTO town_routes VALUES (3, 1, 9); -- error 23503
DELETE FROM town_routes WHERE id = 1;
TABLE town_stops;
ALTER TABLE town_routes DISABLE TRIGGER ALL;
INSERT INTO town_routes VALUES (3, 1, 9);
ALTER TABLE town_routes ENABLE TRIGGER ALL;
INSERT INTO town_routes VALUES (4, 9, 1); -- error 23503

CREATE TYPE carrier AS ENUM ('boat', 'train');
CREATE TABLE town_legs (id int, carrier carrier, carriers carrier[]);
DO $$ DECLARE chosen carrier := 'boat'; choices carrier[] := '{boat,train}'; leg town_legs; BEGIN leg.carrier := chosen; ALTER TYPE carrier RENAME VALUE 'boat' TO 'ship'; INSERT INTO town_legs VALUES (1, chosen, choices); INSERT INTO town_legs SELECT leg.*; INSERT INTO town_legs SELECT (leg).*; INSERT INTO town_legs SELECT 2 WHERE chosen = 'ship'; EXECUTE 'INSERT INTO town_legs VALUES (3, $1)' USING chosen; CREATE TABLE chosen_carriers AS SELECT chosen; END $$;
SELECT id, carrier::text, carriers::text FROM town_legs ORDER BY 1;
SELECT chosen::text FROM chosen_carriers;
DO $$ DECLARE chosen carrier; BEGIN FOREACH chosen IN ARRAY '{train,ship}'::carrier[] LOOP IF chosen = 'train' THEN ALTER TYPE carrier RENAME VALUE 'ship' TO 'ferry'; END IF; INSERT INTO town_legs VALUES (4, chosen); END LOOP; END $$;
SELECT carrier::text, count(*) FROM town_legs GROUP BY carrier ORDER BY 1;
CREATE FUNCTION rename_carrier() RETURNS carrier LANGUAGE plpgsql AS $$ BEGIN ALTER TYPE carrier RENAME VALUE 'ferry' TO 'barge'; RETURN 'barge'; END $$;
SELECT rename_carrier() = 'ferry';
DO $$ DECLARE label text; BEGIN FOREACH label IN ARRAY '{train,barge}'::carrier[] LOOP IF label = 'train' THEN ALTER TYPE carrier RENAME VALUE 'barge' TO 'raft'; END IF; PERFORM label::carrier; END LOOP; END $$;

CREATE SCHEMA overrides;
CREATE SCHEMA drafts;
CREATE FUNCTION public.get_version() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION overrides.get_draft() RETURNS int LANGUAGE sql AS 'SELECT 2';
CREATE FUNCTION drafts.length(varchar) RETURNS int LANGUAGE sql AS 'SELECT 99';
CREATE TYPE drafts.carrier AS ENUM ('plane');
SET search_path = overrides, public;
SELECT get_version(), length(name), enum_first(NULL::carrier)::text FROM towns WHERE id = 1;
ALTER FUNCTION get_draft RENAME TO get_version;
SELECT get_version(), length(name), enum_first(NULL::carrier)::text FROM towns WHERE id = 1;
ALTER FUNCTION drafts.length SET SCHEMA overrides;
SELECT get_version(), length(name), enum_first(NULL::carrier)::text FROM towns WHERE id = 1;
ALTER TYPE drafts.carrier SET SCHEMA overrides;
SELECT get_version(), length(name), enum_first(NULL::carrier)::text FROM towns WHERE id = 1;
RESET search_path;

CREATE TABLE town_members (id int, nickname text, code varchar(3));
INSERT INTO town_members VALUES (1, 'ann', 'a');
CREATE FUNCTION list_members() RETURNS SETOF town_members STABLE LANGUAGE sql AS 'SELECT * FROM town_members';
CREATE VIEW nicknames AS SELECT nickname FROM list_members();
CREATE VIEW member_codes AS SELECT (list_members()).code;
CREATE VIEW member_documents AS SELECT to_json(member) FROM list_members() member (first);
ALTER TABLE town_members DROP nickname; -- error 2BP01
ALTER TABLE town_members ALTER code TYPE text; -- error 0A000
ALTER TABLE town_members RENAME nickname TO alias;
TABLE member_documents;
DROP VIEW member_documents;
ALTER TABLE town_members ADD nickname text DEFAULT 'secret';
TABLE nicknames;
ALTER TABLE town_members DROP alias CASCADE;
TABLE nicknames; -- error 42P01
DROP VIEW member_codes;

CREATE FUNCTION list_totals(query text) RETURNS TABLE (total int, note text) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY EXECUTE query; END';
SELECT * FROM list_totals('SELECT 1, ''a''');
SELECT * FROM list_totals('SELECT 1.5, ''a'''); -- error 42804
SELECT * FROM list_totals('SELECT 1, code FROM town_members WHERE false'); -- error 42804
CREATE FUNCTION find_members(query text) RETURNS SETOF town_members LANGUAGE plpgsql AS 'BEGIN RETURN QUERY EXECUTE query; END';
SELECT * FROM find_members('TABLE town_members');
SELECT * FROM find_members('SELECT 1, ''a''::varchar(4), ''b'''); -- error 42804
CREATE FUNCTION make_member() RETURNS town_members LANGUAGE plpgsql AS 'BEGIN RETURN (1.5, NULL::varchar(3), NULL::text); END';
SELECT make_member(); -- error 42804

DO $$ DECLARE member town_members; BEGIN SELECT * INTO member FROM town_members; ALTER TABLE town_members ALTER id TYPE bigint; UPDATE town_members SET id = 2; SELECT * INTO member FROM town_members; UPDATE town_members SET id = member.id + 1; END $$;
SELECT id FROM town_members;
CREATE FUNCTION pass_member_id(bigint) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
DO $$ DECLARE member int; BEGIN FOR member IN SELECT pass_member_id(id) FROM town_members LOOP EXECUTE format('CREATE TRIGGER pass_%s AFTER INSERT ON town_members EXECUTE FUNCTION pass_town_row()', member); END LOOP; END $$;
SELECT tgname FROM pg_trigger WHERE tgrelid = 'town_members'::regclass;

CREATE TABLE fleets (id int PRIMARY KEY);
CREATE TABLE fleet_ships (id int PRIMARY KEY, fleet int REFERENCES fleets ON DELETE CASCADE);
CREATE TABLE ship_cabins (ship int REFERENCES fleet_ships ON DELETE CASCADE);
INSERT INTO fleets VALUES (1), (2); INSERT INTO fleet_ships VALUES (1, 1), (2, 2); INSERT INTO ship_cabins VALUES (1), (2);
CREATE FUNCTION require_fleet() RETURNS trigger STABLE LANGUAGE plpgsql AS 'BEGIN PERFORM FROM fleets; ASSERT FOUND; RETURN NULL; END';
DELETE FROM fleets WHERE id = 1;
CREATE TRIGGER require_fleet AFTER DELETE ON ship_cabins FOR EACH ROW EXECUTE FUNCTION require_fleet();
DELETE FROM fleets WHERE id = 2;

CREATE TABLE drafts.voyages ();
CREATE TABLE voyage_notes (relation oid);
SET search_path = drafts, public;
CREATE FUNCTION public.describe_relation(regclass DEFAULT 'voyages', int DEFAULT 'voyages'::regclass::int * 0) RETURNS text LANGUAGE sql AS 'SELECT $1::text';
CREATE FUNCTION public.skip_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER skip_note BEFORE INSERT ON voyage_notes FOR EACH ROW WHEN (NEW.relation = 'voyages'::regclass) EXECUTE FUNCTION skip_note();
CREATE SEQUENCE note_numbers;
CREATE TRIGGER count_note AFTER INSERT ON voyage_notes WHEN (nextval('note_numbers') < 0) EXECUTE FUNCTION skip_note();
SET search_path = overrides, public;
CREATE SEQUENCE note_numbers;
CREATE TABLE voyages ();
ALTER TABLE drafts.voyages RENAME TO old_voyages;
CREATE TABLE drafts.voyages ();
ALTER SEQUENCE drafts.note_numbers RENAME TO old_note_numbers;
CREATE SEQUENCE drafts.note_numbers;
SELECT describe_relation();
INSERT INTO voyage_notes VALUES ('voyages'::regclass), ('drafts.voyages'::regclass), ('drafts.old_voyages'::regclass) RETURNING relation::regclass::text;
SELECT pg_get_function_arguments('describe_relation'::regproc) LIKE '%DEFAULT ''drafts.old_voyages''::regclass, %';
SELECT pg_get_triggerdef(oid) LIKE '%''drafts.old_voyages''::regclass%' FROM pg_trigger WHERE tgname = 'skip_note';
DROP TABLE drafts.voyages, voyages;
DROP TABLE drafts.old_voyages; -- error 2BP01
DROP TABLE drafts.old_voyages CASCADE;
SELECT describe_relation(); -- error 42883
INSERT INTO voyage_notes VALUES (0);
SELECT count(*) FROM pg_trigger WHERE tgname = 'skip_note';
SELECT nextval('note_numbers'), nextval('drafts.note_numbers'), nextval('drafts.old_note_numbers');
RESET search_path;
DROP FUNCTION skip_note CASCADE;

DROP TABLE voyage_notes, fleets, fleet_ships, ship_cabins;
DROP SCHEMA overrides, drafts CASCADE;
DROP TABLE towns, town_routes, town_stops, town_legs, chosen_carriers, town_members CASCADE;
DROP TYPE carrier CASCADE;
DROP FUNCTION pass_town_row, pass_member_id, get_version, list_totals, require_fleet;
