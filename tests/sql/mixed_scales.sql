CREATE TABLE scaled_prices (id int PRIMARY KEY, lane int, price numeric(12,2), rate numeric(9,4), amount int, free numeric);
INSERT INTO scaled_prices SELECT n, n % 7, CASE WHEN n % 7 > 1 AND n % 5 > 0 THEN n * 37.13 - 900 END, CASE WHEN n % 7 % 2 = 1 THEN n / 7.0 END, CASE WHEN n % 7 <> 3 THEN n % 4 END, n::numeric ^ (n % 23) / 10::numeric ^ (n % 9) * (1 - n % 2 * 2) FROM generate_series(1, 300) n;

-- The scale of a sum or an average is the largest one in its group.
SELECT lane, sum(coalesce(price, 0)), avg(coalesce(price, 0)), sum(coalesce(price, rate)), avg(coalesce(price, rate, amount)) FROM scaled_prices GROUP BY 1 ORDER BY 1;
SELECT lane, sum(coalesce(price, 0) * 1.21), sum(coalesce(price, 0) * coalesce(rate, 1)), avg(coalesce(price, 0) * amount) FROM scaled_prices GROUP BY 1 ORDER BY 1;
SELECT lane, sum(coalesce(price, 0) - coalesce(rate, 0)), sum(coalesce(price, 1) + rate), sum(amount - coalesce(rate, 1.5) * 2) FROM scaled_prices GROUP BY 1 ORDER BY 1;
SELECT lane, sum(price * CASE amount WHEN 0 THEN 1 WHEN 1 THEN 1.08 WHEN 2 THEN NULL ELSE 0.139 END), sum(CASE WHEN lane = 1 THEN coalesce(price, 0) WHEN amount > 0 THEN 12 / amount END) FROM scaled_prices GROUP BY 1 ORDER BY 1;
SELECT sum(coalesce(price, 0)) FILTER (WHERE lane = 0), avg(coalesce(price, 0)) FILTER (WHERE lane > 9), sum(coalesce(amount, 100 / (lane - 2), 0.5)) FROM scaled_prices;
SELECT id, sum(coalesce(price, 0)) OVER (ORDER BY id ROWS 1 PRECEDING), avg(coalesce(rate, 0)) OVER (PARTITION BY lane) FROM scaled_prices ORDER BY id LIMIT 20;
SELECT lane, sum(coalesce(free, 0)), sum(coalesce(price, 'NaN')), sum(coalesce(price, 0) * 1e30) FROM scaled_prices GROUP BY 1 ORDER BY 1;

-- Nested operations, and quotients on both sides of 64 and 128 bits.
SELECT id, price / nullif(amount, 0), floor(price / 500) * 500, round(price / rate, 2), (price / 3)::int, -(price / 7) + rate / 3 FROM scaled_prices ORDER BY id;
SELECT id, free / 3, 7 / free, free / nullif(price, 0), free / -0.00007, free * free / free FROM scaled_prices ORDER BY id;
SELECT count(*), sum(price / 3 * rate), sum(price * rate * price * 1.0000001 / 3 * 2), min(free / 9), max(free / 9) FROM scaled_prices WHERE price / 7 > 100;
SELECT floor(price / 2000) AS bucket, count(*) FROM scaled_prices WHERE amount > 0 AND price / amount <> 0 GROUP BY 1 ORDER BY 1;
SELECT count(*) FROM scaled_prices WHERE price / amount > 1; -- error 22012

-- A parameter is NULL while its statement is described.
SELECT sum(price * $1), avg(price * $1), sum(coalesce(price, 0) + $1), variance(price * $1) FROM scaled_prices \bind 1.21
SELECT sum(price * $1), avg($1 - coalesce(price, 0)), sum(coalesce(price * $1, 0)), stddev(price * $1) FROM scaled_prices \bind NULL
SELECT sum(NULL::numeric), avg(NULL::numeric), sum(price * NULL), var_pop(NULL::numeric), sum(CASE WHEN lane = 1 THEN NULL::numeric END) FROM scaled_prices;
SELECT id, sum(price * $1) OVER (ORDER BY id), avg(NULL::numeric) OVER () FROM scaled_prices ORDER BY 1 LIMIT 5 \bind 1.21
