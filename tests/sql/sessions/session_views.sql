PREPARE add_one (int) AS SELECT $1 + 1 AS sum, 'a'::text
SELECT name, statement, parameter_types, result_types, from_sql, prepare_time <= clock_timestamp() FROM pg_prepared_statements;
DEALLOCATE add_one;
SELECT name FROM pg_prepared_statements;
BEGIN;
DECLARE forward_only NO SCROLL CURSOR FOR SELECT 1
DECLARE held SCROLL CURSOR WITH HOLD FOR SELECT 2
SELECT name, statement, is_holdable, is_binary, is_scrollable, creation_time <= clock_timestamp() FROM pg_cursors;
COMMIT;
SELECT name FROM pg_cursors;
CLOSE held;
SELECT name FROM pg_cursors;
