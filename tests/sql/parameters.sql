CREATE TABLE parcels (id bigint PRIMARY KEY, code varchar(4), pieces smallint, price numeric(6,2), sent timestamptz, fragile boolean);
CREATE INDEX ON parcels (code, sent);
INSERT INTO parcels VALUES ($1, $2, $3, $4, $5, $6) \bind 1 ab 2 3.456 '2024-01-01 10:00+02' t
INSERT INTO parcels (id, code) VALUES ($1, $2), ($1 + 1, $3) RETURNING * \bind 2 NULL cd
INSERT INTO parcels (id, code) VALUES ($1, $2) \bind 4 'too long' -- error 22001
INSERT INTO parcels (id) VALUES ($1) \bind x -- error 22P02
INSERT INTO parcels (id, price) SELECT $1, $2 \bind 5 1.5
INSERT INTO parcels (id, pieces) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET pieces = parcels.pieces + $3 RETURNING pieces \bind 1 0 5
UPDATE parcels SET id = id + $1, price = price * $2 WHERE id = $3 RETURNING id, price \bind 10 2 5
SELECT id FROM parcels WHERE id = $1 \bind NULL
SELECT id FROM parcels WHERE code = $1 AND sent > $2 \bind ab 2024-01-01
SELECT id FROM parcels WHERE id IN ($1, $2) OR code IN ($3, $4) \bind 1 2 a b
SELECT id FROM parcels WHERE pieces BETWEEN $1 AND $2 AND $3 \bind 1 9 true
SELECT id FROM parcels WHERE code LIKE $1 ORDER BY id LIMIT $2 OFFSET $3 \bind % 1 1
SELECT id FROM parcels WHERE $1::text IS NULL OR code = $1 \bind NULL
SELECT id FROM parcels WHERE sent > now() - $1::interval \bind '1000 years'
SELECT $1, $2::int, $3 || 'x', coalesce($4, 1.5), lower($5), $6 = $7 \bind a 1 b NULL C d d
SELECT $1, $1::int \bind 1 -- error 42P08
SELECT $1::int, $1 \bind 1
SELECT CASE WHEN $1 THEN $2 ELSE 0::bigint END, round($3), $4::varchar(2) \bind true 4 2.5 abc
SELECT $1 + $2 \bind 1 2 -- error 42725
SELECT $1 IS NULL \bind 1 -- error 42P18
SELECT $2::int \bind 1 2 -- error 42P18
SELECT date '2024-01-01' + $1 \bind 1 -- error 42725
SELECT $1::int \bind -- error 08P01
SELECT 1; SELECT 2 \bind -- error 42601
SELECT $1::int; -- error 42P02
DELETE FROM parcels WHERE fragile = $1 RETURNING id \bind t
SHOW statement_timeout \bind
CREATE TABLE stamped_notes (note text, created_at timestamp DEFAULT now())
PREPARE add_note (text) AS INSERT INTO stamped_notes VALUES ($1) RETURNING note; EXECUTE add_note ('a')
SELECT count(DISTINCT $1), count(DISTINCT NULL) \bind a
SELECT count($1) \bind a -- error 42P18
SELECT $1::smallint \bind 327690.5 -- error 22003
SELECT $1::smallint \bind 32769.5 -- error 22P02
CREATE TABLE bound_copy AS SELECT n, $1 AS label, $2::date + n AS day FROM generate_series(1, 9) n WHERE n < $3 \bind a 2024-01-01 3
CREATE TABLE IF NOT EXISTS bound_copy AS SELECT $1::int \bind 1
TABLE bound_copy
SELECT n + $1 AS n, $2::numeric AS amount INTO bound_selection FROM bound_copy WHERE label = $3 \bind 5 NULL a
TABLE bound_selection
CREATE TEMPORARY TABLE bound_empty AS SELECT * FROM bound_copy WHERE n = $1 WITH NO DATA \bind 1
TABLE bound_empty
CREATE TYPE bound_state AS ENUM ('open', 'closed')
CREATE TABLE bound_states AS SELECT $1::bound_state AS state FROM bound_copy \bind closed
SELECT state, state > 'open' FROM bound_states
CREATE TABLE bound_failure AS SELECT $1::bound_state \bind other -- error 22P02
CREATE TABLE bound_failure AS SELECT 1 / $1 \bind 0 -- error 22012
CREATE TABLE bound_failure AS SELECT $1 IS NULL \bind 1 -- error 42P18
CREATE TABLE bound_failure AS SELECT $1::int FROM missing \bind 1 -- error 42P01
CREATE TABLE bound_failure AS SELECT $1::int; -- error 42P02
DO $$ BEGIN CREATE TABLE bound_failure AS SELECT $1::int; END $$ -- error 42P02
PREPARE bound_into (int) AS SELECT $1 AS n INTO bound_prepared
EXECUTE bound_into (4)
TABLE bound_prepared
CREATE TABLE bound_same_text AS SELECT * FROM bound_prepared WHERE n = $1 \bind 4
DROP TABLE bound_same_text; ALTER TABLE bound_prepared ALTER n TYPE text
CREATE TABLE bound_same_text AS SELECT * FROM bound_prepared WHERE n = $1 \bind 4
TABLE bound_same_text
