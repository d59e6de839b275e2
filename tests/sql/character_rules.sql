CREATE TABLE cities (id int PRIMARY KEY, name text, ascii_name text COLLATE "C", label name, padded char(12), folded text GENERATED ALWAYS AS (lower(name)) STORED);
CREATE UNIQUE INDEX ON cities (upper(name));
INSERT INTO cities SELECT id, name, name, name, left(name, 12) FROM (VALUES (1, 'GÖTEBORG'), (2, 'İstanbul ıſK'), (3, 'ΟΔΟΣ οδος'), (4, 'straße ẞ Ⱥⱥ'), (5, 'ǅakovo ǆ'), (6, '東京 ٣ x_1'), (7, 'são-paulo d''água'), (8, NULL), (9, 'plain TEXT')) AS city (id, name);
INSERT INTO cities (id, name) VALUES (10, 'göteborg'); -- error 23505
SELECT 'GÖTEBORG' ILIKE 'göteborg', 'GÖTEBORG' ILIKE 'göteborg' COLLATE "C", 'Ö' ~* 'ö', lower('Ö'::name), lower('Ö'::name::text), lower('Ö'::name COLLATE "default");
SELECT lower('Ö'::name COLLATE pg_c_utf8);
SELECT id, lower(name), upper(name), initcap(name), folded, lower(padded), upper(name::varchar) FROM cities;
SELECT id, lower(ascii_name), upper(ascii_name), initcap(ascii_name), lower(label), lower(name COLLATE "C"), lower(ascii_name COLLATE "default") FROM cities;
SELECT id, lower(name || ascii_name), lower(coalesce(name, ascii_name)), lower(CASE WHEN ascii_name > '' THEN name END), lower((ARRAY[ascii_name])[1]), lower(ascii_name::varchar(5)), lower(length(ascii_name) || name) FROM cities;
SELECT lower(a), lower(b) FROM (SELECT name AS a, ascii_name AS b FROM cities UNION SELECT 'É', 'É') AS names;
SELECT lower(min(name)), upper(max(ascii_name)), lower((SELECT ascii_name FROM cities WHERE id = 1)) FROM cities;
SELECT id, lower((SELECT name FROM cities AS other WHERE other.name = cities.ascii_name)) FROM cities;
SELECT id FROM cities WHERE name ILIKE $1 \bind %öte_org
SELECT id FROM cities WHERE upper(name) = upper($1) \bind Göteborg
SELECT id, name ILIKE ANY (ARRAY['%σ%', 'SÃO%']), ascii_name ILIKE 'gö%', name NOT ILIKE '%ⱥⱥ', padded ILIKE 'gö%' FROM cities;
SELECT id, name ~ '^\w+$', name ~* '^gö', name ~* '[à-ÿ]', name ~ '[[:upper:]]{2}', name ~* 'ǅ', name ~* '[ǅ]', name ~ '^[[:alpha:] ]+$', name ~ '\W', name ~ '\d', ascii_name ~ '^\w+$', name SIMILAR TO '[[:alpha:]]+' FROM cities;
SELECT id, regexp_replace(name, '\W+', '-', 'g'), regexp_replace(ascii_name, '\W+', '-', 'g'), regexp_split_to_array(name, '[^[:lower:]]+'), substring(name FROM '\w{3,200}') FROM cities WHERE id IN (1, 3, 7, 9);
SELECT id, regexp_matches(name, '(\w)\w*', 'g') FROM cities;
SELECT id, name ~ '\yTEXT\y', name ~ '\yTEBORG', name ~ 'G\y', name ~* '\ygö.*\y$', name ~ '\y\y', ascii_name ~ '\yTEBORG', name::name ~ 'G\y' FROM cities;
SELECT id, regexp_replace(name, '\y', '|', 'g'), regexp_replace(name, '\y(\w)(\w*?)(\w?)\y', '\3\2\1', 'g'), regexp_split_to_array(name, '\y'), regexp_count(name, '\y.', 3), regexp_instr(name, '.\y', 2), regexp_replace(name, '\y|o*', '-', 'g') FROM cities;
SELECT id, regexp_matches(name || E'\n' || name, '^(?:(\W)|(.))+?\y|\y(\w+)$', 'gn') FROM cities;
SELECT '– –' ~ '\y', 'ö' ~ '^\yö\y$', regexp_replace(E'é\n\n–\nb', '^|\y', '>', 'gn');
SELECT md5(string_agg(lower(letter) || upper(letter) || initcap(letter || 'a' || letter), '' ORDER BY code)) FROM (SELECT code, chr(code) AS letter FROM generate_series(1, 55000) AS code) AS letters;
SELECT sum(code) FILTER (WHERE letter ~ '\w'), sum(code) FILTER (WHERE letter ~ '\S'), sum(code) FILTER (WHERE letter ~ '[[:punct:]]'), sum(code) FILTER (WHERE letter ~ '[[:print:]]'), sum(code) FILTER (WHERE letter ~ '[[:graph:]]'), sum(code) FILTER (WHERE letter ~* '[[:lower:]]'), sum(code) FILTER (WHERE letter ~ '[[:cntrl:][:blank:]]') FROM (SELECT code, chr(code) AS letter FROM generate_series(1, 13000) AS code) AS letters;
CREATE TABLE copied_cities AS SELECT name, ascii_name FROM cities;
CREATE VIEW city_names AS SELECT name, ascii_name FROM cities;
SELECT lower(name), lower(ascii_name) FROM copied_cities;
SELECT lower(name), lower(ascii_name) FROM city_names;
SELECT datlocprovider, datlocale, datcollate FROM pg_database WHERE datname = current_database();
SELECT chr(8490) ~* 'k|x', chr(8490) ~ '[Kk]|x', chr(383) ~* 's|x', chr(383) ~* '[s]|x', 'K' ~* 'k|x', 's' ~* '[^s]|x';
SELECT 'a b' ~* '\ys', 'k' ~* '\yk\y|x', regexp_replace('Ks sK', '\y[KS]', '-', 'g');
