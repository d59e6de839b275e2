-- The families of anyelement and anycompatible are resolved separately.
CREATE FUNCTION halve_first(a anyelement, b anycompatible, c anycompatible) RETURNS anyelement LANGUAGE sql AS 'SELECT a / 2';
SELECT halve_first(7, 1, 2.5), pg_typeof(halve_first(7, 1, 2.5)), halve_first(7, 'a'::text, 'b'), halve_first(7.0, 1, 2);
CREATE FUNCTION pair_last(a anyelement, b anyarray, c anycompatible, d anycompatible) RETURNS anycompatiblearray LANGUAGE sql AS 'SELECT ARRAY[c, d]';
SELECT pair_last(1, ARRAY[1], 2, 3.5), pair_last(1.5, '{1}', 2, 3), pair_last(true, '{t}', 'a', 'b');
SELECT pair_last(1, ARRAY[1.5], 2, 3.5); -- error 42883
CREATE FUNCTION unresolved_result(a anyelement) RETURNS anycompatible LANGUAGE sql AS 'SELECT a'; -- error 42P13
CREATE FUNCTION collect_values(VARIADIC items anycompatiblearray) RETURNS anycompatiblearray LANGUAGE sql AS 'SELECT items';
SELECT collect_values(1, 2.5, '3'), collect_values('a', 'b'), collect_values(VARIADIC ARRAY[1, 2]);

-- A default takes part in the resolution.
CREATE FUNCTION choose_value(a anyelement, b anyelement = NULL, is_first boolean = true) RETURNS anyelement LANGUAGE sql AS 'SELECT CASE WHEN is_first THEN a ELSE b END';
SELECT choose_value(1), choose_value(a => current_date - current_date, is_first => false), choose_value('a'::text);
CREATE FUNCTION divide_values(a anycompatible, b anycompatible = 2.0) RETURNS anycompatible LANGUAGE sql AS 'SELECT a / b';
SELECT divide_values(7), divide_values(7, 2);
CREATE FUNCTION add_default(a anyelement, b anyelement = 1) RETURNS anyelement LANGUAGE sql AS 'SELECT a + b';
SELECT add_default(1);
SELECT add_default(1.5); -- error 42804

-- A procedure can be named with or without its OUT parameters.
CREATE PROCEDURE subtract_numbers(OUT a int, b int, c int) LANGUAGE sql AS 'SELECT b - c';
COMMENT ON PROCEDURE subtract_numbers(int, int, int) IS 'by all parameters';
CREATE PROCEDURE subtract_numbers(a int, b int, c int) LANGUAGE sql AS 'SELECT a - b - c';
DROP PROCEDURE subtract_numbers(int, int, int); -- error 42725
DROP PROCEDURE subtract_numbers(IN int, int, int);
CALL subtract_numbers(NULL, 3, 1);
CREATE FUNCTION subtract_numbers() RETURNS int LANGUAGE sql AS 'SELECT 0';
DROP ROUTINE subtract_numbers; -- error 42725
DROP FUNCTION subtract_numbers;
DROP FUNCTION subtract_numbers; -- error 42883
DROP FUNCTION subtract_numbers(int, int); -- error 42809
DROP ROUTINE subtract_numbers(int, int, int);

-- Definitions that cannot do what they say.
CREATE PROCEDURE invalid_procedure(a int) LANGUAGE sql STRICT AS 'SELECT a'; -- error 42P13
CREATE PROCEDURE invalid_procedure(VARIADIC a int[], OUT b int) LANGUAGE sql AS 'SELECT a[1]'; -- error 42P13
CREATE PROCEDURE invalid_procedure(a int = 1, OUT b int) LANGUAGE sql AS 'SELECT a'; -- error 42P13
CREATE PROCEDURE valid_procedure(a int) LANGUAGE sql SECURITY DEFINER SET search_path = public AS 'SELECT a';
ALTER PROCEDURE valid_procedure IMMUTABLE; -- error 42P13
CREATE TABLE doubled_numbers (a int PRIMARY KEY, b int GENERATED ALWAYS AS (a * 2) STORED); CREATE FUNCTION keep_new_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER invalid_trigger BEFORE INSERT ON doubled_numbers FOR EACH ROW WHEN (NEW.b < 0) EXECUTE FUNCTION keep_new_row(); -- error 42P17
CREATE TRIGGER invalid_trigger BEFORE UPDATE ON doubled_numbers FOR EACH ROW WHEN (NEW.* IS DISTINCT FROM OLD.*) EXECUTE FUNCTION keep_new_row(); -- error 42P17
CREATE TRIGGER invalid_trigger BEFORE UPDATE OF a, a ON doubled_numbers FOR EACH ROW EXECUTE FUNCTION keep_new_row(); -- error 42701
CREATE TRIGGER before_trigger BEFORE UPDATE ON doubled_numbers FOR EACH ROW WHEN (OLD.b < NEW.a) EXECUTE FUNCTION keep_new_row();
CREATE TRIGGER after_trigger AFTER UPDATE ON doubled_numbers FOR EACH ROW WHEN (NEW.b < 0) EXECUTE FUNCTION keep_new_row();
