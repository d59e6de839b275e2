CREATE TABLE authors (id int PRIMARY KEY, name text, country char(2), born smallint);
CREATE TABLE books (id bigint PRIMARY KEY, author_id int, title varchar(20), price numeric(6,2), year int);
CREATE TABLE reviews (book_id bigint, number int, stars real, PRIMARY KEY (book_id, number));
CREATE TABLE countries (country char(2), name text);
CREATE INDEX ON books (author_id, year);
INSERT INTO authors VALUES (1, 'ann', 'de', 1950), (2, 'bob', 'fr', 1960), (3, 'cy', NULL, NULL), (4, 'di', 'de', 1960);
INSERT INTO books VALUES (10, 1, 'a', 10, 2000), (11, 1, 'b', 12.5, 2001), (12, 2, 'c', NULL, 2001), (13, NULL, 'd', 5, NULL), (14, 9, 'e', 10, 1999), (1, 1, 'f', 1, NULL);
INSERT INTO reviews VALUES (10, 1, 5), (10, 2, 3.5), (12, 1, NULL), (99, 1, 1);
INSERT INTO countries VALUES ('de', 'Germany'), ('it', 'Italy'), (NULL, 'nowhere'), ('de', 'Deutschland');

-- Names.
SELECT * FROM authors JOIN books ON books.author_id = authors.id;
SELECT * FROM authors JOIN books USING (id);
SELECT * FROM authors FULL JOIN books USING (id);
SELECT * FROM authors RIGHT JOIN countries USING (country);
SELECT * FROM authors NATURAL LEFT JOIN countries;
SELECT j.*, a.id FROM authors a JOIN books b USING (id) AS j;
SELECT j.x, title FROM (authors JOIN books ON author_id = authors.id) j (x);
SELECT b.*, x FROM authors a (x, y) CROSS JOIN books b WHERE y = 'cy';
SELECT id FROM authors, books; -- error 42702
SELECT 1 FROM authors, authors; -- error 42712
SELECT 1 FROM authors JOIN books USING (title); -- error 42703
SELECT 1 FROM authors JOIN books USING (id, id); -- error 42701
SELECT authors.id FROM (authors JOIN books ON true) j; -- error 42P01
SELECT 1 FROM authors a, books JOIN reviews ON a.id = 1; -- error 42P01
SELECT 1 FROM authors JOIN books ON 1; -- error 42804
SELECT 1 FROM authors JOIN books ON count(*) > 0; -- error 42803
SELECT 1 FROM countries c (x, y, z); -- error 42P10

-- Conditions in ON and in WHERE.
SELECT a.id, b.id FROM authors a LEFT JOIN books b ON b.author_id = a.id AND b.year > 2000;
SELECT a.id, b.id FROM authors a LEFT JOIN books b ON b.author_id = a.id WHERE b.year > 2000;
SELECT a.id, b.id FROM authors a LEFT JOIN books b ON b.author_id = a.id AND a.born = 1960;
SELECT a.id FROM authors a LEFT JOIN books b ON b.author_id = a.id WHERE b.id IS NULL;
SELECT a.id, b.id FROM authors a LEFT JOIN books b ON b.author_id = a.id WHERE coalesce(b.year, 0) < 2001 OR a.id = 2;
SELECT a.id, b.id FROM authors a LEFT JOIN books b ON false;
SELECT a.id, b.id FROM authors a LEFT JOIN books b ON b.id = 10 WHERE a.id = 2;
SELECT a.id, b.id FROM authors a RIGHT JOIN books b ON b.author_id = a.id;
SELECT a.id, b.id FROM authors a FULL JOIN books b ON b.author_id = a.id AND b.price > 10;
SELECT a.id, b.id FROM authors a FULL JOIN books b ON b.author_id = a.id WHERE a.born > 1950;
SELECT a.id, b.id FROM authors a FULL JOIN books b ON b.author_id = a.id WHERE b.price = 10;
SELECT a.id, b.id FROM authors a FULL JOIN books b ON b.author_id = a.id WHERE a.id IS NULL OR b.id IS NULL;
SELECT a.id, c.name FROM authors a JOIN countries c ON c.country IS NOT DISTINCT FROM a.country;
SELECT a.id, b.id FROM authors a JOIN authors b ON a.born < b.born;
SELECT a.id, b.id FROM authors a JOIN books b ON b.price = a.id * 10.000 AND b.price = a.born - 1940;
SELECT a.id, b.id FROM authors a, books b WHERE 1 = 0;
SELECT a.name, b.title FROM authors a JOIN books b ON b.author_id = a.id WHERE a.id = $1 ORDER BY b.year DESC LIMIT $2 \bind 1 2

-- Several joins.
SELECT a.name, b.title, r.stars, c.name FROM reviews r, countries c, authors a, books b WHERE r.book_id = b.id AND b.author_id = a.id AND c.country = a.country;
SELECT a.id, b.id, r.number FROM authors a LEFT JOIN books b ON b.author_id = a.id LEFT JOIN reviews r ON r.book_id = b.id ORDER BY 1, 2, 3;
SELECT a.id, b.id, r.number FROM authors a LEFT JOIN books b ON b.author_id = a.id JOIN reviews r ON r.book_id = coalesce(b.id, 99);
SELECT a.id, b.id, r.number FROM authors a LEFT JOIN (books b JOIN reviews r ON r.book_id = b.id) ON b.author_id = a.id;
SELECT a.id, b.id, r.number FROM authors a LEFT JOIN (books b LEFT JOIN reviews r ON r.book_id = b.id) ON b.author_id = a.id AND r.number IS NULL;
SELECT a.id, b.id, r.book_id FROM authors a FULL JOIN books b ON b.author_id = a.id FULL JOIN reviews r ON r.book_id = b.id;
SELECT a.id, a.name, count(b.id), sum(price) FROM authors a LEFT JOIN books b ON b.author_id = a.id GROUP BY a.id ORDER BY 3, 1;
SELECT a.id, b.title FROM authors a JOIN books b ON b.author_id = a.id GROUP BY a.id; -- error 42803
SELECT a.id, b.id FROM authors a JOIN books b ON b.author_id = a.id ORDER BY a.id DESC, b.price, b.id LIMIT 3;

-- Subqueries, VALUES and LATERAL in FROM.
SELECT a.id, s.* FROM authors a LEFT JOIN (SELECT author_id, 1 AS one, coalesce(year, 0) FROM books) s ON s.author_id = a.id;
SELECT a.id, s.total FROM authors a LEFT JOIN (SELECT author_id, count(*) AS total FROM books GROUP BY 1) s ON s.author_id = a.id AND total > 1;
SELECT a.id, s.id FROM authors a JOIN (SELECT * FROM books ORDER BY id LIMIT 2) s ON s.author_id = a.id;
SELECT * FROM (SELECT count(*) AS total FROM books) s WHERE total = 0;
SELECT * FROM (SELECT DISTINCT ON (author_id) author_id, year FROM books ORDER BY author_id, year) s WHERE year = 2001;
SELECT id FROM (SELECT id, 1 / (id - 1) AS unused FROM authors) s ORDER BY id DESC;
SELECT a.id, s.title FROM authors a, LATERAL (SELECT title FROM books WHERE author_id = a.id ORDER BY year LIMIT 2) s;
SELECT a.id, s.* FROM authors a LEFT JOIN LATERAL (SELECT max(price), a.name FROM books WHERE author_id = a.id HAVING count(*) > 0) s ON true;
SELECT a.id, s.name FROM authors a, LATERAL (SELECT name FROM countries c WHERE c.country = a.country ORDER BY 1 LIMIT a.id) s;
SELECT a.id, v.* FROM authors a, LATERAL (VALUES (a.id, 'x'), (a.born, NULL)) v;
SELECT a.id, c.name, s.x FROM authors a LEFT JOIN (countries c JOIN LATERAL (SELECT a.id + length(c.name) AS x) s ON x > 8) ON true;
SELECT 1 FROM authors a, (SELECT a.id) s; -- error 42P01
SELECT 1 FROM authors a RIGHT JOIN LATERAL (SELECT a.id) s ON true; -- error 42P10
SELECT * FROM (VALUES (1, 'a'), (2.5, NULL)) v (id) LEFT JOIN authors USING (id);
VALUES (2, 'b'), (1, 'a'), (3, NULL) ORDER BY column2 DESC LIMIT 2;
VALUES (1), (2, 3); -- error 42601
VALUES (1), (true); -- error 42804
TABLE countries;

-- Rows and arrays as keys.
SELECT * FROM reviews WHERE (book_id, number) > ($1, $2) ORDER BY book_id, number LIMIT 2 \bind 10 1
SELECT * FROM reviews WHERE (book_id, number) <= (12, 0) ORDER BY book_id DESC, number DESC;
SELECT * FROM reviews WHERE book_id > 10 OR (book_id = 10 AND number >= 2);
SELECT * FROM reviews WHERE book_id >= 10 OR (book_id = 10 AND number >= 2);
SELECT id FROM books WHERE (author_id, year, id) >= (1, 2001, 11);
SELECT id FROM books WHERE (author_id, year) < (2, NULL);
SELECT id FROM books WHERE (2, 2001) > (author_id, year);
SELECT * FROM reviews WHERE (book_id, number) IN ((10, 2), (12, 1), (10, 2), (NULL, 1), (12, 2));
SELECT id FROM books WHERE id = ANY ($1) ORDER BY id DESC \bind {12,10,NULL,12,7}
SELECT id FROM books WHERE author_id = ANY ($1) AND year > 2000 \bind {1,2}
SELECT id FROM books WHERE id = ANY ($1) \bind NULL
SELECT id FROM books WHERE author_id = ANY ('{}');
