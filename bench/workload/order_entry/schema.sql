-- An order-entry workload with the tables and the transaction mix of TPC-C. It is not that benchmark: each order has five
-- lines, a delivery serves one district, customers are chosen by id, and there is no think time. It has 16 warehouses.
SET sidedb.statement_row_budget = 1000000;
CREATE TABLE warehouses (id int PRIMARY KEY, tax numeric(4, 4), revenue numeric(14, 2));
CREATE TABLE districts (id int PRIMARY KEY, tax numeric(4, 4), revenue numeric(14, 2), next_order int);
CREATE TABLE customers (district int, id int, balance numeric(14, 2), payment_count int, notes text, PRIMARY KEY (district, id));
CREATE TABLE payments (district int, customer int, amount numeric(6, 2), paid_at timestamptz);
CREATE TABLE items (id int PRIMARY KEY, price numeric(5, 2), name text);
CREATE TABLE stock (warehouse int, item int, quantity int, order_count int, notes text, PRIMARY KEY (warehouse, item));
CREATE TABLE orders (district int, id int, customer int, carrier int, ordered_at timestamptz, PRIMARY KEY (district, id));
CREATE INDEX ON orders (district, customer, id);
CREATE TABLE new_orders (district int, id int, PRIMARY KEY (district, id));
CREATE TABLE order_lines (district int, order_id int, line int, item int, amount numeric(8, 2), delivered_at timestamptz,
                          PRIMARY KEY (district, order_id, line));
INSERT INTO warehouses SELECT i, 0.1, 0 FROM generate_series(0, 15) i;
INSERT INTO districts SELECT i, 0.1, 0, 301 FROM generate_series(0, 159) i;
INSERT INTO customers SELECT d, i, 0, 0, repeat(md5(i::text), 12) FROM generate_series(0, 159) d, generate_series(1, 300) i;
INSERT INTO items SELECT i, 1 + i % 99, md5(i::text) FROM generate_series(1, 10000) i;
INSERT INTO stock SELECT w, i, 50, 0, repeat(md5(i::text), 8) FROM generate_series(0, 15) w, generate_series(1, 10000) i;
INSERT INTO orders SELECT district, id, id, NULL, now() FROM customers;
INSERT INTO new_orders SELECT district, id FROM orders;
INSERT INTO order_lines SELECT district, id, line, id * line, 10, NULL FROM orders, generate_series(1, 5) line;
