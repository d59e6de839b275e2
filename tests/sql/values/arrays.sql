CREATE TABLE lists (id bigint PRIMARY KEY, tags text[], sizes int[] DEFAULT '{}', prices numeric(5,1)[], codes varchar(2)[], sent timestamptz[]);
INSERT INTO lists VALUES (1, '{a,"b c",NULL,"NULL","","\"\\"}', '{{1,2},{3,4}}', '{1.25,NaN}', '{ab}', '{"2024-01-01 10:00+02"}');
INSERT INTO lists VALUES (2, ARRAY['x', 'a'], '[0:1]={5,6}', ARRAY[1, 2.5], NULL, '{}'), (3, NULL, NULL, '{1.3,NaN}', '{}', NULL);
INSERT INTO lists (id, tags) VALUES ($1, $2) \bind 4 '{x,a}'
INSERT INTO lists (id, codes) VALUES (5, '{abc}'); -- error 22001
UPDATE lists SET tags = tags || 'z'::text, sizes = array_append(sizes, 7) WHERE id = ANY ($1) RETURNING * \bind '{3,9}'
SELECT * FROM lists;
SELECT id, tags[1], tags[2:3], tags[:1], tags[5:], sizes[2][1], sizes[1:2][2], sizes[0], sizes[NULL], prices[1], codes[1] FROM lists;
SELECT id FROM lists WHERE id = ANY ($1) \bind '{1,3,NULL}'
SELECT id FROM lists WHERE id <> ALL ($1) \bind '{1,3}'
SELECT id, id = ANY ($1), id <> ALL ($1), id > ALL ($1) FROM lists \bind '{}'
SELECT id, id = ANY ($1), id <> ALL ($1), id > ANY ($1) FROM lists \bind NULL
SELECT id, id = ANY ($1::int2[]), id <> ALL ($1), id > ANY ($1) FROM lists \bind '{2,NULL}'
SELECT id, 'a' = ANY (tags), 'b c' LIKE ANY (tags), 1.30 = ANY (prices), id < ALL (sizes), 'ab' = ANY (codes) FROM lists;
SELECT id, tags @> '{a}', tags <@ '{a,x,y}', tags && ARRAY['z'], sizes @> '{}', prices @> '{1.30}' FROM lists;
SELECT tags, count(*) FROM lists GROUP BY tags ORDER BY tags;
SELECT DISTINCT prices FROM lists ORDER BY prices DESC;
SELECT id, array_length(sizes, 1), array_lower(sizes, 1), array_upper(sizes, 2), cardinality(sizes), array_ndims(sizes), array_dims(sizes) FROM lists;
SELECT id, array_to_string(tags, '|'), array_to_string(tags, '|', '*'), array_position(tags, 'a'), array_positions(tags, NULL), array_remove(tags, 'a'), array_replace(tags, NULL, '?') FROM lists;
SELECT id, sizes::text[], sizes::numeric(3,1)[], prices::float8[], sent::date[], tags::text, ARRAY[id, 1], ARRAY[sizes, sizes] FROM lists;
SELECT ARRAY[1, 2.5], ARRAY[[1, 2], [3, 4]], ARRAY[]::int[], ARRAY['1', '2']::int[], ARRAY[NULL], ARRAY['abc']::varchar(2)[];
SELECT ARRAY[]; -- error 42P18
SELECT ARRAY[[1], [2, 3]]; -- error 2202E
SELECT ARRAY[1, true]; -- error 42804
SELECT 1 = ANY (1); -- error 42809
SELECT 1 + ANY (ARRAY[1]); -- error 42809
SELECT (1)[1]; -- error 42804
SELECT ARRAY[1] || 2, 0 || ARRAY[1], ARRAY[1] || '{2}', ARRAY[[1, 2]] || ARRAY[3, 4], ARRAY[1, 2] || ARRAY[[3, 4]], NULL::int[] || 1, ARRAY[1] || 2.5;
SELECT ARRAY[[1, 2]] || ARRAY[3]; -- error 2202E
SELECT string_to_array('a,b,,c', ','), string_to_array('äb', NULL), string_to_array('', ','), string_to_array('a,b', ',', 'b'), array_fill(7, ARRAY[2, 2], ARRAY[0, 3]), trim_array(ARRAY[1, 2, 3], 1);
SELECT ' { a b , " c " , \ d\  , null, nul\l } '::text[], '{{},{}}'::int[], '[2]={1,2}'::int[], '{"\\x00ff"}'::bytea[], '{"{\"a\": 1}"}'::jsonb[], '{1 day}'::interval[];
SELECT '{1,}'::int[]; -- error 22P02
SELECT '{1,{2}}'::int[]; -- error 22P02
SELECT '{{1},2}'::int[]; -- error 22P02
SELECT '{{1},{2,3}}'::int[]; -- error 22P02
SELECT '{"a"b}'::text[]; -- error 22P02
SELECT '[1:3]={1}'::int[]; -- error 22P02
SELECT '[2:1]={}'::int[]; -- error 2202E
SELECT '{{{{{{{1}}}}}}}'::int[]; -- error 54000
SELECT ARRAY[1, 2] < ARRAY[1, 2, 0], '[0:0]={1}'::int[] = '{1}', ARRAY[1.0] = ARRAY[1.00], ARRAY[NULL::int] > ARRAY[1];
SELECT '1 2'::int2vector, ('1 2'::int2vector)[0], 2 = ANY ('1 2'::int2vector), '1 2'::int2vector::int2[], '3 4'::oidvector, array_to_string('3 4'::oidvector, ',');
SELECT id FROM lists WHERE (id, tags[1]) > (2, 'a') OR (id, 1) IN ((1, 1), (7, 2));
SELECT id, (tags, codes) IS NULL, (tags, codes) IS NOT NULL, (id, codes) IS DISTINCT FROM (2, NULL) FROM lists;
