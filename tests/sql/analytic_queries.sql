CREATE TABLE legs (id int PRIMARY KEY, lane text, stop int, price numeric(6,1), speed float8, duration interval);
INSERT INTO legs VALUES (1, 'a', 1, 10, 1.5, '1 day'), (2, 'a', 0, 10, 2.5, '3 days 1 hour'), (3, 'a', 2, 30, 4, '1 mon'), (4, 'b', 2, NULL, 8, NULL), (5, 'b', NULL, 0, NULL, '2 hours'), (6, NULL, 1, 7.5, 0, '1 hour');

-- Grouping sets.
SELECT lane, stop, grouping(stop, lane), count(*), sum(price) FROM legs GROUP BY CUBE (lane, stop);
SELECT lane, stop + 1, count(*) FROM legs GROUP BY lane, ROLLUP (stop + 1) HAVING grouping(stop + 1) = 1 OR stop + 1 > 2;
SELECT lane, count(*) FROM legs WHERE false GROUP BY GROUPING SETS (lane, (), ());
SELECT min(id) FROM legs GROUP BY GROUPING SETS ((), ());
SELECT lane, stop FROM legs GROUP BY DISTINCT ROLLUP (lane, stop), ROLLUP (lane);
SELECT id, lane, stop FROM legs GROUP BY id, ROLLUP (stop);
SELECT id, lane FROM legs GROUP BY ROLLUP (id); -- error 42803
SELECT * FROM (SELECT lane, count(*) FROM legs GROUP BY ROLLUP (lane)) totals WHERE lane IS NULL;
SELECT DISTINCT grouping(lane) FROM legs GROUP BY ROLLUP (lane) ORDER BY grouping(lane) DESC;
SELECT lane, rank() OVER (PARTITION BY grouping(lane) ORDER BY sum(price)), (SELECT lane || '!') FROM legs GROUP BY ROLLUP (lane);
SELECT id, totals.* FROM legs outer_leg, LATERAL (SELECT lane, count(*) FROM legs WHERE id <= outer_leg.id GROUP BY ROLLUP (lane)) totals;
SELECT grouping(lane) FROM legs GROUP BY lane;
SELECT grouping(stop) FROM legs GROUP BY lane; -- error 42803
SELECT grouping(lane) FROM legs; -- error 42803
SELECT 1 FROM legs WHERE grouping(lane) = 0 GROUP BY lane; -- error 42803
SELECT sum(grouping(lane)) FROM legs GROUP BY lane; -- error 42803
SELECT grouping(lane) FROM legs GROUP BY lane, 1; -- error 42803
SELECT 1 FROM legs GROUP BY CUBE (id, lane, stop, price), CUBE (id, lane, stop, price), CUBE (id, lane, stop, price, speed); -- error 54001

-- Statistical aggregates.
SELECT lane, stddev(price), variance(stop), var_pop(id::bigint), stddev_pop(price) FILTER (WHERE id > 1) FROM legs GROUP BY lane;
SELECT variance(DISTINCT price), stddev(DISTINCT stop) FROM legs;
SELECT var_samp(speed), stddev_pop(speed::real), corr(speed, id), covar_pop(speed, stop), covar_samp(speed, stop), regr_slope(speed, id), regr_intercept(speed, id) FROM legs WHERE id IN (1, 2, 5);
SELECT stddev(price), var_pop(speed), corr(speed, id) FROM legs WHERE false;
SELECT id, variance(price) OVER (ORDER BY id ROWS 2 PRECEDING), covar_pop(speed, id) OVER (ORDER BY id ROWS 1 PRECEDING) FROM legs;
SELECT var_pop(x) FROM (VALUES (1e200::float8), (-1e200)) t (x); -- error 22003
SELECT var_pop(x), variance(x::numeric) FROM (VALUES (1::float8), ('NaN')) t (x);

-- Ordered-set aggregates.
SELECT lane, mode() WITHIN GROUP (ORDER BY stop DESC), percentile_disc(0.5) WITHIN GROUP (ORDER BY price), percentile_cont(0.25) WITHIN GROUP (ORDER BY speed) FROM legs GROUP BY ROLLUP (lane);
SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY duration), mode() WITHIN GROUP (ORDER BY price + 0.0 / id) FROM legs WHERE id > 1;
SELECT percentile_disc(0) WITHIN GROUP (ORDER BY lane), percentile_disc(1) WITHIN GROUP (ORDER BY 6 / stop) FILTER (WHERE stop > 0), percentile_cont(NULL::float8) WITHIN GROUP (ORDER BY id) FROM legs;
SELECT p, (SELECT percentile_cont(p) WITHIN GROUP (ORDER BY id) FROM legs) FROM (VALUES (0.1::float8), (0.9)) t (p);
SELECT percentile_cont($1::float8) WITHIN GROUP (ORDER BY id) FROM legs \bind 0.75
SELECT percentile_disc(1.5) WITHIN GROUP (ORDER BY id) FROM legs; -- error 22003
SELECT percentile_cont(-1) WITHIN GROUP (ORDER BY id) FROM legs WHERE false; -- error 22003

-- Views.
CREATE VIEW lane_summary AS SELECT lane, grouping(lane) AS is_total, stddev(price), mode() WITHIN GROUP (ORDER BY stop) FROM legs GROUP BY ROLLUP (lane);
SELECT * FROM lane_summary;
SELECT s.*, id FROM lane_summary s LEFT JOIN legs USING (lane) WHERE is_total = 1 OR id > 4;

-- A column of a simple subquery is computed only where it is used.
CREATE VIEW stop_prices AS SELECT id, stop, price / stop AS price, coalesce(6 / stop, -1) AS share FROM legs;
SELECT id, CASE WHEN stop > 0 THEN price END FROM stop_prices;
SELECT sum(share) FILTER (WHERE stop <> 0) FROM stop_prices;
SELECT * FROM (WITH w AS (SELECT stop, share + 1 AS next FROM stop_prices) SELECT CASE WHEN stop > 0 THEN next END FROM w) guarded;
SELECT * FROM stop_prices; -- error 22012
SELECT n, s.price, s.share, s FROM generate_series(3, 8) n LEFT JOIN (SELECT * FROM stop_prices WHERE id > 2) s ON id = n WHERE n < 7;
SELECT n, s.price, s.share FROM (SELECT * FROM stop_prices WHERE id > 2) s FULL JOIN generate_series(5, 8) n ON id = n;
SELECT share, count(*) FROM stop_prices WHERE id > 2 GROUP BY ROLLUP (share);
SELECT share FROM stop_prices WHERE id > 2 GROUP BY stop; -- error 42803
SELECT * FROM (WITH w AS (SELECT id, 60 / id AS share FROM legs) SELECT * FROM w a JOIN w b USING (share)) pairs;

-- Near the end of a month, a later row can have an earlier limit. A frame's bounds still do not move backward.
SELECT t, count(*) OVER (ORDER BY t RANGE '1 month' PRECEDING), count(*) OVER (ORDER BY t RANGE BETWEEN CURRENT ROW AND '1 month' FOLLOWING), first_value(t) OVER (ORDER BY t DESC RANGE '1 month' PRECEDING), min(t) OVER (PARTITION BY extract(hour FROM t) < 12 ORDER BY t RANGE BETWEEN '2 months' PRECEDING AND '1 month' PRECEDING EXCLUDE TIES) FROM generate_series(timestamp '2023-01-27', '2023-04-02', '7 hours') t
