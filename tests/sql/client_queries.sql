-- What frameworks send when they connect or read a schema.
CREATE TABLE delays (id serial PRIMARY KEY, delay interval); INSERT INTO delays (delay) VALUES ('1 year 2 mons -3 days 04:05:06.7'), ('0'), ('-0.5 seconds'), ('10 seconds'), ('3 days')
SET IntervalStyle = iso_8601
SELECT delay, delay::text, ARRAY[delay], to_json(delay), delay::text::interval = delay, interval '1 hour'::text FROM delays ORDER BY id
SET IntervalStyle = postgres
SELECT delay::text FROM delays ORDER BY id
SELECT id FROM other.public.delays -- error 0A000
DROP TABLE other.public.delays -- error 0A000
SELECT 'array_in(cstring, oid, integer)'::regprocedure, 'trigger'::regtype
SELECT count(*) FROM pg_proc WHERE proargtypes = ARRAY['text'::regtype]::oidvector AND proname = 'lower'
SELECT castcontext FROM pg_cast WHERE castsource = 'varchar'::regtype AND casttarget = 'text'::regtype
SELECT * FROM pg_get_keywords() ORDER BY 1
SELECT * FROM pg_options_to_table('{a=1,b}')
SELECT n.tableoid, c.tableoid FROM pg_namespace n LEFT JOIN pg_class c ON false WHERE nspname = 'public'
SELECT num_nonnulls(id, NULL), num_nulls(delay, NULL, NULL) FROM delays
(SELECT last_value, is_called FROM delays_id_seq)
ALTER SEQUENCE delays_id_seq RESTART 9; SELECT last_value, is_called FROM delays_id_seq

-- Without arguments, a stable function looks like current_user and the like, which the scan endpoint replaces.
CREATE FUNCTION list_sizes() RETURNS TABLE (size int) LANGUAGE sql STABLE AS 'VALUES (1), (2)';
CREATE FUNCTION get_size() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 3';
SELECT * FROM list_sizes();
SELECT list_sizes(), get_size();
SELECT * FROM get_size();
DROP FUNCTION list_sizes, get_size;
