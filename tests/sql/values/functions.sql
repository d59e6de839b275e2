CREATE TABLE events (id int PRIMARY KEY, at timestamptz, email text, amount numeric(10,2), body jsonb);
INSERT INTO events VALUES (1, '2024-03-10 06:59:59.5+00', 'Ann.Lee@example.org', 1234.5, '{"kind": "sale", "tags": ["a", "b"], "items": [{"sku": 1, "note": null}]}'), (2, '2024-11-03 06:00+00', 'bob@mail.example.com', -0.5, '[1, 2.50]'), (3, NULL, NULL, NULL, '"x"'), (4, NULL, '', 0, '[]');
UPDATE events SET body = jsonb_set(body, '{items,0,sku}', to_jsonb(id + 1)) || jsonb_build_object('seen', true, 'by', 'me') WHERE body @> '{"kind": "sale"}' RETURNING body;
SELECT id, body['items'][0]['sku'], body[-1], body #>> '{tags,1}', body ? 'kind', jsonb_typeof(body), jsonb_pretty(body), jsonb_strip_nulls(body) FROM events ORDER BY events.body;
SELECT id FROM events WHERE body ->> $1 = $2 AND body @> $3 AND body ?| $4 \bind kind sale '{"tags": ["b"]}' '{x,tags}'
SELECT json_build_object('id', id, 'at', at, 1.5, ARRAY[amount], 'body', body), json_build_array(), jsonb_build_array(email, NULL, at::date) FROM events;
SELECT regexp_match(email, '^([^@]+)@(mail\.)?(.*)\.(org|com)$'), regexp_replace(email, '(\w)\w*?(\.|@)', '\1\2', 'g'), email ~ $1, email SIMILAR TO '%@(example|other).%' FROM events \bind (?i)^ann
SELECT id FROM events WHERE 'bob@mail.example.com' ~ email;
SELECT 'a' ~ '('; -- error 2201B
SELECT to_char(at, 'FMDay, DDth Mon YYYY "at" HH12:MI AM TZ'), to_char(amount, 'FM$9,999,990.00'), format('%s owes %L to %I', email, amount, 'Our Bank') FROM events;
SELECT date(at), at AT TIME ZONE 'CET', date_trunc('day', at, 'Asia/Tokyo'), date_bin('15 min', at, '2000-01-01'), at::time + '90 min', (at, interval '1 day') OVERLAPS ('2024-03-11'::date, '2024-04-01'::date) FROM events;
SELECT make_interval(days => id, secs => 1.5), make_interval(1, mins => 2), age(at) > '1 day', pg_typeof(amount), pg_typeof(ARRAY[id])::text, overlay(email PLACING '***' FROM 2) FROM events;
SELECT make_interval(nights => 1); -- error 42883
SELECT no_such_function(1); -- error 42883
SELECT 7 // 2; -- error 42883
SELECT 7 / id, -7 / id, 7 % -id, amount / id, id / 3.0, id::float8 / 3 FROM events;
SELECT 1 / (id - 1) FROM events; -- error 22012
SELECT 1 / amount FROM events; -- error 22012
SELECT 'ä', * FROM (SELECT (1) AS a), (SELECT * FROM (VALUES (2)));
SET tenant.id = '2';
SELECT id, current_setting('TimeZone'), current_setting($1, true), current_setting('transaction_isolation') FROM events WHERE id = current_setting('tenant.id')::int \bind tenant.name
SELECT current_setting('missing'); -- error 42704
SELECT id, email ~ '$.', email ~ '.^', email ~ 'example', email ~ '^bob.*m$' FROM events;
