CREATE TABLE shifts (starts time PRIMARY KEY, ends time(1), owner oid, kind "char", label name, notes json);
INSERT INTO shifts VALUES ('08:30', '17:00:01.26', 4000000000, 'r', repeat('n', 70), ' {"b": 1e2, "a": 1, "a": "\u0000"} '), ('24:00', '4:05 pm', -1, '', 'x', '[]');
INSERT INTO shifts (starts, notes) VALUES ('1:00', '{'); -- error 22P02
SELECT * FROM shifts ORDER BY starts;
SELECT label FROM shifts WHERE starts < '9:00' AND owner > 5 AND kind IN ('r', 'p') AND kind = ANY (ARRAY['r']::"char"[]);
SELECT owner::int, owner::bigint, kind::text, kind::int, starts::interval, notes::text FROM shifts;
SELECT DISTINCT notes FROM shifts; -- error 42883
SELECT notes = notes FROM shifts; -- error 42883
SELECT time '2024-01-02 03:04:05+02', timestamp '2024-01-02 03:04:05.6'::time(0), interval '-1 hour'::time, 65::"char", 'é'::"char", '{"b":1, "a":2}'::json::jsonb;
SELECT time '25:00'; -- error 22008
SELECT time '2024-01-01'; -- error 22007
SELECT 5000000000::oid; -- error 22003
SELECT 'a' COLLATE "C" < 'B' COLLATE "C", label COLLATE pg_catalog.default, 1 OPERATOR(pg_catalog.+) 2, pg_catalog.lower('A'), '1'::pg_catalog.int2 FROM shifts;
SELECT 1 COLLATE "C"; -- error 42804
SELECT interval '90' day;
