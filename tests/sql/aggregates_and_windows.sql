CREATE TABLE sales (id int PRIMARY KEY, shop text, day date, amount numeric(6,1), tags text[], detail jsonb);
INSERT INTO sales VALUES (1, 'a', '2024-01-01', 10, '{x,y}', '{"k": 1, "l": [1, "two", null]}'), (2, 'a', '2024-01-02', 10, '{y}', '{}'), (3, 'a', '2024-01-05', 30, '{}', NULL), (4, 'b', '2024-01-01', NULL, NULL, '{"k": "v"}'), (5, 'b', NULL, 0, '{z,NULL}', NULL), (6, NULL, '2024-01-03', 7.5, '{x}', NULL);

-- Set-returning functions.
SELECT * FROM generate_series(1, 3), generate_series(5::bigint, 1, -3) g;
SELECT * FROM generate_series(0.5, 2) WITH ORDINALITY AS g (x, n);
SELECT * FROM generate_series(timestamp '2024-01-31', '2024-04-01', '1 month');
SELECT d::date, count(id) FROM generate_series(date '2024-01-01', date '2024-01-04', interval '1 day') d LEFT JOIN sales ON day = d GROUP BY 1;
SELECT * FROM generate_series(9223372036854775806, 9223372036854775807);
SELECT * FROM generate_series(1, NULL);
SELECT * FROM generate_series(1, 2, 0); -- error 22023
SELECT * FROM generate_series(1, $1) \bind 2
SELECT id, t.* FROM sales LEFT JOIN unnest(tags) WITH ORDINALITY t ON true;
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']) AS t (n, s);
SELECT * FROM ROWS FROM (generate_series(1, 3), upper('a'), generate_subscripts('[3:4]={7,8}'::int[], 1, true));
SELECT * FROM lower('A');
SELECT id, e.* FROM sales, jsonb_each(detail) e;
SELECT id, key, value FROM sales, jsonb_each_text(detail);
SELECT value, e FROM sales, jsonb_array_elements_text(detail -> 'l') e;
SELECT * FROM json_array_elements(' [1, {"a" :2}] ') AS t (element);
SELECT * FROM jsonb_array_elements('{}'); -- error 22023
SELECT id, unnest(tags), generate_series(1, 3 - id), jsonb_object_keys(detail) FROM sales;
SELECT generate_series(1, generate_series(1, 3)) * 2 AS x ORDER BY x DESC LIMIT 4;
SELECT id, unnest(tags) FROM sales ORDER BY 1, 2 DESC;
SELECT unnest(tags) AS tag, count(*) FROM sales GROUP BY tag;
SELECT shop, unnest(array_agg(id)) FROM sales GROUP BY shop;
SELECT * FROM (SELECT DISTINCT unnest(tags) AS tag FROM sales) s WHERE tag > 'x';
SELECT 1 WHERE generate_series(1, 2) > 1; -- error 0A000
SELECT CASE WHEN true THEN generate_series(1, 2) END; -- error 0A000

-- Aggregates.
SELECT count(*) FILTER (WHERE shop = 'a'), sum(1 / amount) FILTER (WHERE amount <> 0), max(id) FILTER (WHERE false) FROM sales;
SELECT max(id) FILTER (WHERE shop = 'a') FROM sales;
SELECT shop, array_agg(amount ORDER BY id DESC), array_agg(DISTINCT amount), string_agg(id::text, ',' ORDER BY day NULLS FIRST) FROM sales GROUP BY shop;
SELECT string_agg(DISTINCT shop, NULL ORDER BY shop DESC), array_agg(ARRAY[id, 1] ORDER BY id), bit_or(id), bit_and(id) FROM sales;
SELECT array_agg(id), string_agg(shop, ','), jsonb_agg(id), count(DISTINCT id) FROM sales WHERE id > 9;
SELECT json_agg(day ORDER BY id), json_agg(tags ORDER BY id), jsonb_agg(detail ORDER BY id), json_object_agg(id, shop ORDER BY id), jsonb_object_agg(id % 2, amount ORDER BY id) FROM sales;
SELECT jsonb_object_agg(shop, id) FROM sales; -- error 22023
SELECT array_agg(tags ORDER BY id) FROM sales WHERE id < 3; -- error 2202E
SELECT array_agg(DISTINCT id ORDER BY shop) FROM sales; -- error 42P10
SELECT lower(shop) FILTER (WHERE true) FROM sales; -- error 42809
SELECT count(*) FROM sales GROUP BY ();
SELECT shop, amount, count(*) FROM sales GROUP BY (shop, amount);
SELECT DISTINCT ON (shop) shop, id FROM sales ORDER BY shop, amount DESC, id;
SELECT DISTINCT ON (id % 2) id FROM sales ORDER BY id % 2 DESC, id DESC;
SELECT DISTINCT ON (shop) id FROM sales ORDER BY id; -- error 42P10

-- Window functions.
SELECT id, row_number() OVER (ORDER BY id DESC), rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w FROM sales WINDOW w AS (PARTITION BY shop ORDER BY amount);
SELECT id, lag(amount) OVER w, lead(shop, 2) OVER w, lag(id, -1, 0.5) OVER w, ntile(4) OVER w FROM sales WINDOW w AS (ORDER BY id);
SELECT id, sum(amount) OVER (), count(*) OVER (PARTITION BY shop), avg(amount) OVER (ORDER BY amount), array_agg(id) OVER (ORDER BY id) FROM sales;
SELECT id, sum(amount) OVER (w ROWS 1 PRECEDING), min(day) OVER (w ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING), count(*) FILTER (WHERE amount > 7) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING) FROM sales WINDOW w AS (ORDER BY id);
SELECT id, first_value(id) OVER w, last_value(id) OVER w, nth_value(id, 2) OVER w FROM sales WINDOW w AS (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW);
SELECT id, sum(id) OVER (ORDER BY day RANGE '1 day' PRECEDING), sum(id) OVER (ORDER BY amount DESC RANGE BETWEEN 2.5 PRECEDING AND 10 FOLLOWING), sum(id) OVER (ORDER BY amount GROUPS 1 PRECEDING EXCLUDE TIES) FROM sales;
SELECT shop, sum(sum(amount)) OVER (ORDER BY shop), rank() OVER (ORDER BY count(*) DESC) FROM sales GROUP BY shop ORDER BY 3;
SELECT * FROM (SELECT shop, id, row_number() OVER (PARTITION BY shop ORDER BY id DESC) AS n FROM sales) s WHERE n <= 2 AND shop = 'a' AND id < 3;
SELECT id, count(*) OVER () FROM sales ORDER BY id LIMIT 2;
SELECT DISTINCT count(*) OVER (PARTITION BY shop) FROM sales ORDER BY count(*) OVER (PARTITION BY shop);
SELECT sum(id) OVER (ORDER BY id ROWS $1 PRECEDING) FROM sales \bind 1
SELECT sum(id) OVER (ROWS -1 PRECEDING) FROM sales; -- error 22013
SELECT row_number() FROM sales; -- error 42809
SELECT 1 FROM sales WHERE rank() OVER () = 1; -- error 42P20
SELECT sum(rank() OVER ()) FROM sales; -- error 42803
SELECT rank() OVER (ORDER BY amount) FROM sales GROUP BY shop; -- error 42803
SELECT rank() OVER w FROM sales; -- error 42704
SELECT count(*) OVER (ROWS UNBOUNDED FOLLOWING) FROM sales; -- error 42P20
SELECT count(*) OVER (ROWS BETWEEN CURRENT ROW AND UNBOUNDED PRECEDING) FROM sales; -- error 42P20
SELECT count(*) OVER (ROWS BETWEEN 1 FOLLOWING AND CURRENT ROW) FROM sales; -- error 42P20
