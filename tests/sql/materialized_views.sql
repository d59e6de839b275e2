CREATE SCHEMA reports;
CREATE TABLE reports.fares (id int PRIMARY KEY, port text, price numeric(6, 2), data int);
INSERT INTO reports.fares VALUES (1, 'a', 1.5), (2, 'a', 2), (3, 'b', NULL);
SET search_path = reports;
CREATE MATERIALIZED VIEW totals (code) AS SELECT port, sum(price) AS total FROM fares GROUP BY 1 WITH DATA;
CREATE MATERIALIZED VIEW IF NOT EXISTS totals AS SELECT 1;
CREATE MATERIALIZED VIEW totals AS SELECT 1; -- error 42P07
CREATE MATERIALIZED VIEW identifiers AS SELECT id FROM fares ORDER BY data;
INSERT INTO fares VALUES (4, 'c', 7);
TABLE totals;
REFRESH MATERIALIZED VIEW totals;
TABLE totals;

REFRESH MATERIALIZED VIEW CONCURRENTLY totals; -- error 55000
CREATE UNIQUE INDEX totals_by_total ON totals (total);
UPDATE fares SET price = 3.5 WHERE id = 4;
REFRESH MATERIALIZED VIEW totals; -- error 23505
SELECT code FROM totals WHERE total = 7;
UPDATE fares SET price = 8 WHERE id = 4;
REFRESH MATERIALIZED VIEW CONCURRENTLY totals;
SELECT code FROM totals WHERE total = 8;
BEGIN;
DELETE FROM fares;
REFRESH MATERIALIZED VIEW totals;
TABLE totals;
ROLLBACK;
TABLE totals;

INSERT INTO totals VALUES ('z', 1); -- error 42809
UPDATE totals SET total = 1; -- error 42809
DELETE FROM totals; -- error 42809
TRUNCATE totals; -- error 42809
ALTER TABLE totals ADD extra int; -- error 42809
CREATE TABLE children (total numeric REFERENCES totals (total)); -- error 42809
DROP TABLE totals; -- error 42809
DROP VIEW totals; -- error 42809
DROP MATERIALIZED VIEW fares; -- error 42809
ALTER MATERIALIZED VIEW fares RENAME TO others; -- error 42809
REFRESH MATERIALIZED VIEW fares; -- error 0A000
COMMENT ON TABLE totals IS 'wrong'; -- error 42809

CREATE MATERIALIZED VIEW pending AS SELECT max(total) FROM totals WITH NO DATA;
CREATE VIEW over_pending AS TABLE pending;
TABLE pending; -- error 55000
TABLE over_pending; -- error 55000
COMMENT ON MATERIALIZED VIEW totals IS 'by port';
SELECT matviewname, hasindexes, ispopulated FROM pg_matviews;
SELECT relname, relkind, relhasrules, obj_description(oid, 'pg_class') FROM pg_class WHERE relname IN ('totals', 'pending');
SELECT table_name FROM information_schema.tables WHERE table_schema = 'reports';
SELECT tablename FROM pg_tables WHERE schemaname = 'reports';
SELECT indexdef FROM pg_indexes WHERE tablename = 'totals';
SELECT definition LIKE '%max(total)%FROM totals;' FROM pg_matviews WHERE matviewname = 'pending';
REFRESH MATERIALIZED VIEW pending;
TABLE over_pending;
REFRESH MATERIALIZED VIEW pending WITH NO DATA;
TABLE pending; -- error 55000

ALTER TABLE fares RENAME price TO amount;
ALTER TABLE fares RENAME TO old_fares;
ALTER MATERIALIZED VIEW totals RENAME code TO port_code;
ALTER MATERIALIZED VIEW totals RENAME TO sums;
ALTER MATERIALIZED VIEW sums SET SCHEMA public;
REFRESH MATERIALIZED VIEW public.sums;
TABLE public.sums;
ALTER TABLE old_fares ALTER amount TYPE float8; -- error 0A000
ALTER TABLE old_fares DROP amount; -- error 2BP01
DROP TABLE old_fares; -- error 2BP01
DROP MATERIALIZED VIEW public.sums; -- error 2BP01

CREATE ROLE report_owner;
GRANT USAGE, CREATE ON SCHEMA reports TO report_owner;
CREATE MATERIALIZED VIEW readers AS SELECT current_user::text AS name, count(*) FROM old_fares;
ALTER MATERIALIZED VIEW readers OWNER TO report_owner;
REFRESH MATERIALIZED VIEW readers; -- error 42501
GRANT SELECT ON old_fares TO report_owner;
REFRESH MATERIALIZED VIEW readers;
SELECT *, current_user FROM readers;
SET ROLE report_owner;
REFRESH MATERIALIZED VIEW identifiers; -- error 42501
TABLE identifiers; -- error 42501
RESET ROLE;

DROP MATERIALIZED VIEW identifiers;
DROP TABLE old_fares CASCADE;
SELECT matviewname FROM pg_matviews;
DROP SCHEMA reports;
DROP ROLE report_owner;
