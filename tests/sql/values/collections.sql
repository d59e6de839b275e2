CREATE TABLE authors (id int PRIMARY KEY, name text, born timestamptz, fee numeric(6,2), topics text[], profile jsonb);
CREATE TABLE books (id int PRIMARY KEY, author int, title text, rating real);
INSERT INTO authors VALUES (1, 'Ann "A" Lee', '1980-05-01 12:00+00', 10.5, '{sea,"x y",NULL}', '{"a": [1, null], "b": "c"}'), (2, '', NULL, NULL, '{sea}', '{}'), (3, NULL, NULL, 10.5, NULL, NULL);
INSERT INTO books VALUES (1, 1, 'One, two', 1.5), (2, 1, 'Three', NULL), (3, 2, 'Three', 4);
SELECT id, row_to_json(a), to_jsonb(a.*), a::text, a IS NULL, a IS NOT NULL, ROW(id, ROW(name, topics)), ARRAY[(id, name)] FROM authors a;
SELECT a.id, json_agg(b ORDER BY b.id), count(b), jsonb_agg(b.title ORDER BY b.id DESC) FILTER (WHERE b.id IS NOT NULL) FROM authors a LEFT JOIN books b ON b.author = a.id GROUP BY a.id;
SELECT id, (SELECT coalesce(json_agg(b ORDER BY title), '[]') FROM (SELECT title, rating FROM books WHERE author = a.id) b) FROM authors a;
SELECT count(DISTINCT (title, author > 0)), array_agg(DISTINCT title), array_agg(DISTINCT rating ORDER BY rating DESC), string_agg(DISTINCT title, '|'), string_agg(title, id::text ORDER BY id) FROM books;
SELECT array_agg(fee ORDER BY id), array_agg(ARRAY[id, 0] ORDER BY id), json_object_agg(id, born ORDER BY id), jsonb_object_agg(id, profile), array_agg(fee / 3 ORDER BY id), array_agg(born - born ORDER BY id) FROM authors;
SELECT array_agg(id), json_agg(id), json_object_agg(id, id) FROM books WHERE id > 9;
SELECT id, array_agg(title) OVER (ORDER BY id ROWS 1 PRECEDING) FROM books;
SELECT id, ARRAY(SELECT title FROM books WHERE author = a.id ORDER BY id DESC), ARRAY(SELECT id FROM books WHERE id > 9) FROM authors a;
SELECT ARRAY(SELECT id FROM books ORDER BY title DESC, rating LIMIT 2);
SELECT a.id, b.id FROM books a JOIN books b ON a = b OR (a.author, a.title) = ANY (ARRAY[(b.author + 1, b.title)]);
SELECT id FROM books b ORDER BY b DESC;
SELECT topic, count(*) FROM authors, unnest(topics) topic GROUP BY topic;
SELECT id, u.* FROM authors LEFT JOIN unnest(topics) WITH ORDINALITY u (topic, n) ON true;
SELECT id, upper(unnest(topics)), generate_series(1, id), unnest(topics) || NULL FROM authors;
SELECT DISTINCT unnest(topics) FROM authors ORDER BY 1;
SELECT title FROM unnest($1::int[]) WITH ORDINALITY u (id, n) JOIN books USING (id) ORDER BY n \bind '{3,1,7}'
SELECT id, m.*, e FROM authors, jsonb_each(profile) m, jsonb_array_elements_text('[1, null]') e;
SELECT id, m[1], regexp_split_to_table(title, ',\s*') FROM books, regexp_matches(title, '(\w)e', 'g') m;
SELECT * FROM generate_series(timestamptz '2024-03-09', '2024-03-11', '1 day') WITH ORDINALITY, generate_series(0.5, 2) n;
SELECT CASE WHEN id > 1 THEN unnest(topics) END FROM authors; -- error 0A000
SELECT i FROM generate_series(1, 40) i WHERE (i * 7 = ANY (string_to_array(repeat('1,', 300) || '70,280,?', ',', '?')::int[])) IS NOT NULL;
SELECT i FROM generate_series(1, 40) i WHERE i / 2.0 <> ALL (array_fill(1.5, ARRAY[300]) || $1::numeric[]) \bind '{19.000,2}'
SELECT id, string_to_table(title, ', ', 'two') FROM books;
CREATE TABLE baskets (id int PRIMARY KEY, items int[], opens time, extra jsonb);
INSERT INTO baskets SELECT i, (ARRAY[i % 5, NULL, i, 7])[1:i % 6], time '8:00' + i % 9 * interval '1 hour', CASE WHEN i % 3 = 0 THEN '[1, 2]' ELSE to_jsonb(i % 2 * 1.0) END FROM generate_series(1, 5000) i;
SELECT n, count(*), count(item), sum(item) FROM baskets, unnest(items) WITH ORDINALITY u (item, n) GROUP BY n;
SELECT opens, md5(json_agg(b ORDER BY id DESC)::text), max(items), count(DISTINCT extra) FROM baskets b GROUP BY opens;
SELECT count(*) FROM baskets, jsonb_array_elements(extra) WHERE jsonb_typeof(extra) = 'array';
SELECT count(*) FROM (SELECT jsonb_array_elements(extra) FROM baskets WHERE id % 3 = 0) s;
SELECT extra, opens, items[1:1] FROM baskets UNION SELECT '1', '8:00', '{}' INTERSECT SELECT extra, opens, items FROM baskets;
SELECT count(*), min(opens) FROM baskets WHERE items[1:1] IN (SELECT ARRAY[id] FROM books) AND extra > ALL (SELECT to_jsonb(id) FROM books);
SELECT unnest(array_agg(id ORDER BY id)), count(*) FROM books;
SELECT id, unnest(topics), row_number() OVER (ORDER BY id) FROM authors;
SELECT id FROM authors WHERE unnest(topics) = 'sea'; -- error 0A000
SELECT b.id, rating, e FROM books JOIN baskets b USING (id) LEFT JOIN jsonb_array_elements(extra) e ON e <> '1', authors WHERE b.id = 3 AND authors.id < b.id;
SELECT DISTINCT array_agg(id ORDER BY id), pg_typeof('a') FROM books ORDER BY array_agg(id ORDER BY id);
