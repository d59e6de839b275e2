SELECT 'a'::citext; -- error 42704
CREATE EXTENSION citext;
CREATE TABLE mailboxes (address citext PRIMARY KEY, alias citext UNIQUE DEFAULT 'None', team citext, teams citext[], plain text);
CREATE INDEX ON mailboxes (team);
INSERT INTO mailboxes VALUES ('Ann@Example.org', 'Änne', 'Ops', '{Ops,DEV}', 'ops'), ('bob@example.org', 'Bob', 'OPS', '{ops,dev}', 'OPS'), ('CY@example.org', NULL, 'dev', NULL, 'Dev'), ('_d@example.org', DEFAULT, NULL, '{}', NULL);
INSERT INTO mailboxes (address, alias) VALUES ('ANN@example.org', NULL); -- error 23505
INSERT INTO mailboxes (address, alias) VALUES ('eve@example.org', 'äNNE'); -- error 23505
INSERT INTO mailboxes (address, alias) VALUES ($1, $2) ON CONFLICT (address) DO UPDATE SET plain = 'OPS' RETURNING address, alias \bind BOB@EXAMPLE.ORG Robert
SELECT address, alias, teams, pg_typeof(address), pg_typeof(teams) FROM mailboxes ORDER BY address;
SELECT address FROM mailboxes WHERE address = $1 \bind ann@example.ORG
SELECT address FROM mailboxes WHERE address = 'ann@example.org'::text;
SELECT address FROM mailboxes WHERE address = 'Ann@Example.org'::varchar;
SELECT address FROM mailboxes WHERE address > 'B' AND address <= 'cy@EXAMPLE.org' ORDER BY address DESC;
SELECT address FROM mailboxes WHERE team = 'oPs';
SELECT address FROM mailboxes WHERE team IN ('DEV', 'other') OR alias = ANY ('{BOB}');
SELECT address FROM mailboxes WHERE team = plain;
SELECT address, address LIKE 'ann%', address NOT LIKE 'c_@%', address ~ '^B', address !~ 'EXAMPLE', address ILIKE 'B%', address::text LIKE 'ann%', plain LIKE team, address LIKE ANY ('{A%,B%}'), address SIMILAR TO 'c%' FROM mailboxes;
SELECT address FROM mailboxes WHERE address LIKE 'ANN@%';
SELECT lower(team), count(*) FROM mailboxes GROUP BY team;
SELECT count(DISTINCT team), count(DISTINCT teams), min(address), max(address), pg_typeof(min(address)) FROM mailboxes;
SELECT lower(team) FROM (SELECT DISTINCT team FROM mailboxes) AS teams;
SELECT lower(team) FROM (SELECT team FROM mailboxes EXCEPT SELECT 'oPS') AS teams;
SELECT address, rank() OVER (ORDER BY team), count(*) OVER (PARTITION BY team) FROM mailboxes;
SELECT first.address, second.address FROM mailboxes first JOIN mailboxes second USING (team);
SELECT address FROM mailboxes WHERE team IN (SELECT upper(plain)::citext FROM mailboxes WHERE address = 'cy@example.org');
SELECT address, teams @> '{dev}', 'ops' = ANY (teams), array_position(teams, 'dev'), team IS DISTINCT FROM 'ops', nullif(team, 'ops'), greatest(team, 'E'), CASE team WHEN 'ops' THEN 1 END FROM mailboxes;
SELECT address || '!', length(address), upper(alias), to_json(address), coalesce(team, plain), left(address, 2), address::char(3), 5::citext, '7'::citext::int FROM mailboxes;
CREATE TABLE letters (id int PRIMARY KEY, recipient citext REFERENCES mailboxes ON UPDATE CASCADE CHECK (recipient LIKE '%@EXAMPLE.%' AND recipient <> 'BOB@example.org'));
INSERT INTO letters VALUES (1, 'ANN@EXAMPLE.ORG'), (2, 'cy@example.org');
INSERT INTO letters VALUES (3, 'bob@example.org'); -- error 23514
INSERT INTO letters VALUES (3, 'eve@example.org'); -- error 23503
DELETE FROM mailboxes WHERE address = 'ann@example.org'; -- error 23503
UPDATE mailboxes SET address = 'Cy@Example.org', alias = 'cy' WHERE address = 'cy@example.org';
UPDATE mailboxes SET alias = upper(alias) WHERE alias = 'CY';
SELECT id, recipient, address, alias FROM letters JOIN mailboxes ON address = recipient;
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'letters'::regclass;
SELECT column_name, data_type, udt_name, column_default, character_octet_length FROM information_schema.columns WHERE table_name = 'mailboxes';
SELECT typname, typtype, typcategory, typnamespace::regnamespace::text, format_type(oid, -1) FROM pg_type WHERE typname LIKE '%citext';
CREATE TABLE visits (host citext, number int, path text, PRIMARY KEY (host, number));
CREATE INDEX ON visits (path);
INSERT INTO visits SELECT (ARRAY['a', 'A', 'b', 'B', '_'])[1 + n % 5], n, (ARRAY['x', 'X'])[1 + n % 2] FROM generate_series(1, 100) n;
SELECT host::text, count(*) FROM visits GROUP BY 1;
SELECT count(*) FROM visits WHERE host::text > 'B';
SELECT count(*) FROM visits WHERE host::varchar BETWEEN 'A' AND 'B';
SELECT count(*) FROM visits WHERE host::text LIKE 'A%';
SELECT count(*) FROM visits WHERE host = 'A'::text;
SELECT count(*) FROM visits WHERE path::citext = 'X';
SELECT min(host::text), max(host::text) FROM visits;
SELECT number FROM visits ORDER BY host::text, number LIMIT 3;
SELECT number FROM visits ORDER BY host DESC, number DESC LIMIT 3;
CREATE TABLE nicknames (name text UNIQUE DEFAULT 'a');
INSERT INTO nicknames VALUES ('Al'), ('AL');
ALTER TABLE nicknames ALTER name TYPE citext; -- error 23505
DELETE FROM nicknames WHERE name = 'AL';
ALTER TABLE nicknames ALTER name TYPE citext;
SELECT name FROM nicknames WHERE name = 'al';
ALTER TABLE nicknames ALTER name TYPE text;
SELECT name FROM nicknames WHERE name = 'al';
CREATE DOMAIN email_address citext CHECK (VALUE ~ '^[a-z]+@');
SELECT 'ANN@example.org'::email_address = 'ann@EXAMPLE.org';
DROP TYPE citext; -- error 2BP01
DROP EXTENSION citext; -- error 2BP01
DROP EXTENSION citext CASCADE;
SELECT * FROM mailboxes;
