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
