CREATE TABLE staff (id int PRIMARY KEY, manager int, team text, salary numeric);
CREATE TABLE teams (team text PRIMARY KEY, budget int);
CREATE INDEX ON staff (manager);
INSERT INTO staff VALUES (1, NULL, 'a', 100), (2, 1, 'a', 50.0), (3, 1, 'b', 50.00), (4, 2, 'b', NULL), (5, 4, NULL, 10);
INSERT INTO teams VALUES ('a', 120), ('b', NULL), ('c', 5);

-- Scalar subqueries, EXISTS and ARRAY.
SELECT (SELECT max(id) FROM staff), (SELECT id FROM staff WHERE false), EXISTS (SELECT), (SELECT 'x');
SELECT id, (SELECT team FROM staff m WHERE m.id = s.manager), (SELECT s.salary::text) FROM staff s;
SELECT id FROM staff s WHERE salary >= (SELECT avg(salary) FROM staff WHERE team = s.team);
SELECT id, (SELECT (SELECT count(*) FROM staff WHERE manager = s.id AND team = t.team) FROM teams t WHERE t.team = s.team) FROM staff s;
SELECT * FROM staff WHERE id = (SELECT max(manager) FROM staff);
SELECT id FROM staff ORDER BY (SELECT budget FROM teams WHERE team = staff.team), id LIMIT (SELECT 3);
SELECT team, (SELECT budget FROM teams t WHERE t.team = s.team) - sum(salary) FROM staff s GROUP BY team HAVING count(*) > (SELECT 1);
SELECT (SELECT budget FROM teams t WHERE t.team = s.team), count(*) FROM staff s GROUP BY (SELECT budget FROM teams t WHERE t.team = s.team);
SELECT (SELECT s.id) FROM staff s GROUP BY team; -- error 42803
SELECT (SELECT id FROM staff); -- error 21000
SELECT (SELECT 1, 2); -- error 42601
SELECT CASE WHEN id > 9 THEN (SELECT id FROM staff) END FROM staff;
SELECT count(DISTINCT (SELECT random())), count(DISTINCT (SELECT random() + length(s.team))) FROM staff s;
SELECT id FROM staff s WHERE EXISTS (SELECT 1 FROM staff r WHERE r.manager = s.id);
SELECT id FROM staff s WHERE EXISTS (SELECT 1 FROM staff r WHERE r.manager = s.id AND r.id IN (2, 3));
SELECT id FROM staff s WHERE NOT EXISTS (SELECT 1 FROM staff r WHERE r.salary > s.salary);
SELECT id FROM staff s WHERE EXISTS (SELECT count(*) FROM staff r WHERE r.manager = s.id);
SELECT id, ARRAY(SELECT r.id FROM staff r WHERE r.manager = s.id ORDER BY 1 DESC) FROM staff s;
SELECT ARRAY(SELECT ARRAY[id, manager] FROM staff ORDER BY id);

-- IN, ANY and ALL.
SELECT id FROM staff WHERE id IN (SELECT manager FROM staff);
SELECT id FROM staff WHERE id NOT IN (SELECT manager FROM staff);
SELECT id, id IN (SELECT manager FROM staff), manager IN (SELECT 1), manager NOT IN (SELECT 1 WHERE false) FROM staff;
SELECT id, (team, manager) IN (SELECT team, id FROM staff), (id, team) NOT IN (SELECT manager, team FROM staff) FROM staff;
SELECT id FROM staff WHERE (team, manager) IN (SELECT team, id FROM staff) AND 'c' IN (SELECT team FROM teams);
SELECT id, salary > ALL (SELECT budget FROM teams), salary < ANY (SELECT budget FROM teams), salary >= ALL (SELECT salary FROM staff r WHERE r.team = s.team) FROM staff s;
SELECT count(*) FROM staff WHERE salary IN (SELECT salary FROM staff);
SELECT s.id, t.team FROM staff s LEFT JOIN teams t USING (team) WHERE coalesce(t.budget, 5) IN (SELECT id FROM staff);
SELECT id FROM staff WHERE $1 IN (SELECT budget FROM teams) AND team LIKE ANY (SELECT $2) \bind 5 a%
SELECT id, (id, team) = (SELECT 2, 'a'), (id, 1) < (SELECT 1, 2 WHERE false) FROM staff;
SELECT 1 IN (SELECT 1, 2); -- error 42601
SELECT 1 IN (SELECT team FROM teams); -- error 42883

-- Set operations.
SELECT team FROM staff UNION SELECT team FROM teams ORDER BY team DESC;
SELECT id, 'x' AS tag FROM staff UNION ALL SELECT budget * 1.5, team FROM teams ORDER BY 1, tag LIMIT 7;
SELECT team FROM staff INTERSECT SELECT team FROM teams;
SELECT team FROM staff INTERSECT ALL SELECT team FROM staff WHERE id > 1;
SELECT team FROM staff EXCEPT SELECT 'a';
SELECT team FROM staff EXCEPT ALL SELECT team FROM teams;
(SELECT id FROM staff ORDER BY id LIMIT 1) UNION (SELECT id FROM staff ORDER BY id DESC LIMIT 1) UNION SELECT NULL UNION SELECT '7';
SELECT * FROM (SELECT 's' AS kind, id FROM staff UNION ALL SELECT 't', budget::bigint FROM teams) u WHERE id = 5 AND kind = 't';
SELECT s.id, u.x FROM staff s, LATERAL (SELECT s.manager UNION SELECT 1) u (x);
SELECT 1 UNION SELECT 1, 2; -- error 42601
SELECT 1 UNION SELECT true; -- error 42804
SELECT 1 AS x UNION SELECT 2 ORDER BY x + 1; -- error 0A000
SELECT id FROM staff UNION SELECT 1 FOR UPDATE; -- error 0A000

-- WITH.
WITH paid AS (SELECT * FROM staff WHERE salary > 10), totals (name, total) AS (SELECT team, sum(salary) FROM paid GROUP BY 1) SELECT id, total FROM paid JOIN totals ON name = team;
WITH staff AS (SELECT id * 2 AS id FROM staff) SELECT * FROM staff WHERE id IN (SELECT id FROM public.staff);
WITH r AS (SELECT random() AS x) SELECT count(DISTINCT (SELECT x + 0 * s.id FROM r)) FROM staff s;
SELECT id, (WITH c AS (SELECT s.id * 2 AS x) SELECT (SELECT x FROM c) + (SELECT max(x) FROM c)) FROM staff s;
SELECT id, l.* FROM staff s, LATERAL (WITH c AS MATERIALIZED (SELECT s.id AS x) SELECT team FROM teams WHERE budget IN (SELECT x FROM c) OR team = 'z') l;
WITH unused AS (SELECT 1 / (id - 1) FROM staff) SELECT 1;
WITH a AS (SELECT 1), a AS (SELECT 2) SELECT 1; -- error 42712
WITH a (x, y) AS (SELECT 1) SELECT 1; -- error 42P10
WITH a AS (SELECT * FROM a) SELECT 1; -- error 42P01
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3000) SELECT sum(i) FROM n;
WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n) SELECT i FROM n WHERE i % 2 = 0 LIMIT 3;
WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT i * 2 % 7 FROM n) SELECT * FROM n a JOIN n b USING (i);
WITH RECURSIVE tree AS (SELECT id, ARRAY[id] AS path FROM staff WHERE manager IS NULL UNION ALL SELECT s.id, path || s.id FROM staff s JOIN tree t ON s.manager = t.id) SELECT * FROM tree ORDER BY path;
SELECT id, (WITH RECURSIVE up (id) AS (SELECT s.manager UNION ALL SELECT manager FROM staff JOIN up USING (id)) SELECT count(id) FROM up) FROM staff s;
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT s.id FROM staff s, (SELECT DISTINCT i FROM n) p WHERE s.id + 0 = p.i + 1) TABLE n;
WITH RECURSIVE n AS (SELECT 1 UNION SELECT 2.5) TABLE n;
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 0.5 FROM n) TABLE n; -- error 42804
WITH RECURSIVE n (i) AS (SELECT i FROM n UNION ALL SELECT 1) TABLE n; -- error 42P19
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT a.i FROM n a, n b) TABLE n; -- error 42P19
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT (SELECT i FROM n)) TABLE n; -- error 42P19
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT max(i) FROM n) TABLE n; -- error 42P19
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i FROM staff LEFT JOIN n ON true) TABLE n; -- error 42P19

-- A constant that decides the result hides the errors of the other operands.
SELECT NULL::int + id + 1 / (id - 1), 1 / (id - 1) = 0 OR true FROM staff;
