CREATE TABLE depots (id int PRIMARY KEY);
INSERT INTO depots VALUES (1), (2);
CREATE TABLE inventory (id int PRIMARY KEY, amount int NOT NULL CHECK (amount >= 0), code text UNIQUE, port int DEFAULT 1 REFERENCES depots, number int GENERATED ALWAYS AS IDENTITY, parent int REFERENCES inventory);
INSERT INTO inventory (id, amount, code) VALUES (1, 10, 'a'), (2, 20, 'b'), (3, 30, 'c'), (4, 40, 'd');
CREATE TABLE movements (id int, delta int);
INSERT INTO movements VALUES (1, 5), (2, -20), (3, 0), (5, 7), (6, -1), (NULL, 0);

MERGE INTO inventory s USING movements c ON s.id = c.id WHEN MATCHED AND delta = 0 THEN DO NOTHING WHEN MATCHED AND amount + delta > 0 THEN UPDATE SET amount = amount + delta WHEN MATCHED THEN DELETE WHEN NOT MATCHED AND delta > 0 THEN INSERT (id, amount, port) VALUES (id, delta, DEFAULT);
SELECT * FROM inventory ORDER BY id;
WITH latest AS (SELECT max(id) AS id FROM inventory) MERGE INTO inventory USING latest ON inventory.id = latest.id WHEN MATCHED THEN UPDATE SET (id, code) = (latest.id + 10, 'z'), amount = (SELECT count(*) FROM inventory);
MERGE INTO inventory USING (VALUES (20), (21)) v(id) ON false WHEN NOT MATCHED THEN INSERT VALUES (id, 1);
MERGE INTO inventory USING (SELECT 22 AS id) v ON inventory.id = v.id WHEN NOT MATCHED THEN INSERT (id, amount, number) OVERRIDING SYSTEM VALUE VALUES (id, 1, 99);
MERGE INTO inventory USING inventory AS other ON inventory.id = other.id + 1 WHEN MATCHED THEN UPDATE SET amount = other.amount + 1;
MERGE INTO inventory USING movements JOIN depots USING (id) ON inventory.id = depots.id WHEN MATCHED THEN UPDATE SET port = 2;
SELECT * FROM inventory ORDER BY id;

-- Foreign keys are checked at the end of the statement.
MERGE INTO inventory USING (VALUES (30, 31), (31, 30)) v(id, parent) ON inventory.id = v.id WHEN NOT MATCHED THEN INSERT (id, amount, parent) VALUES (id, 0, parent);
MERGE INTO inventory USING (VALUES (30)) v(id) ON inventory.id = v.id WHEN MATCHED THEN DELETE; -- error 23503
MERGE INTO inventory USING (VALUES (30), (31)) v(id) ON inventory.id = v.id WHEN MATCHED THEN DELETE;

-- A target without a primary key, whose rows repeat.
INSERT INTO movements VALUES (1, 5);
MERGE INTO movements USING inventory ON movements.id = inventory.id WHEN MATCHED THEN UPDATE SET delta = amount WHEN NOT MATCHED AND inventory.id < 5 THEN INSERT DEFAULT VALUES;
SELECT * FROM movements ORDER BY id, delta;

MERGE INTO inventory USING movements ON inventory.id = movements.id WHEN MATCHED THEN UPDATE SET amount = 1; -- error 21000
MERGE INTO inventory USING movements ON inventory.id = movements.id WHEN MATCHED THEN DELETE; -- error 21000
MERGE INTO inventory USING movements ON inventory.id = movements.id WHEN MATCHED THEN DO NOTHING;
MERGE INTO inventory USING (VALUES (40), (40)) v(id) ON inventory.id = v.id WHEN NOT MATCHED THEN INSERT VALUES (id, 1); -- error 23505
MERGE INTO inventory USING (VALUES (40)) v(id) ON false WHEN NOT MATCHED THEN INSERT VALUES (id, 1, 'a'); -- error 23505
MERGE INTO inventory USING (VALUES (40)) v(id) ON false WHEN NOT MATCHED THEN INSERT VALUES (id, 1, NULL, 9); -- error 23503
MERGE INTO inventory USING depots ON inventory.id = depots.id WHEN MATCHED THEN UPDATE SET amount = -1; -- error 23514
MERGE INTO inventory USING depots ON inventory.id = depots.id WHEN MATCHED THEN UPDATE SET amount = NULL; -- error 23502
MERGE INTO inventory USING depots ON inventory.id = depots.id WHEN MATCHED THEN DELETE WHEN MATCHED AND true THEN DELETE; -- error 42601
MERGE INTO inventory USING depots ON false WHEN NOT MATCHED THEN INSERT VALUES (amount, 1); -- error 42703
MERGE INTO inventory USING depots ON false WHEN NOT MATCHED AND inventory.id = 1 THEN DO NOTHING; -- error 42P01
MERGE INTO inventory USING depots ON id = 1 WHEN MATCHED THEN DELETE; -- error 42702
MERGE INTO inventory USING depots ON true WHEN MATCHED AND count(*) > 1 THEN DELETE; -- error 42803
MERGE INTO inventory USING inventory ON true WHEN MATCHED THEN DELETE; -- error 42712
BEGIN READ ONLY;
MERGE INTO inventory USING depots ON false WHEN MATCHED THEN DELETE; -- error 25006
ROLLBACK;
SELECT id, amount, code, port FROM inventory ORDER BY id;

PREPARE add_stock(int, int) AS MERGE INTO inventory USING (SELECT $1 AS id) v ON inventory.id = v.id WHEN MATCHED THEN UPDATE SET amount = amount + $2 WHEN NOT MATCHED THEN INSERT VALUES (v.id, $2);
EXECUTE add_stock(50, 2);
EXECUTE add_stock(50, 3);
SELECT amount FROM inventory WHERE id = 50;
