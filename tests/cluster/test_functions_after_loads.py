"""Functions read the maps that loaders have built."""

from support.backups import execute_sql, load_csv


def test_a_stable_function_reads_a_table_that_a_load_replaced(create_cluster):
    cluster = create_cluster("--standbys=0")
    execute_sql(cluster, "CREATE TABLE rates (id int PRIMARY KEY, amount int); INSERT INTO rates VALUES (1, 1)")
    execute_sql(
        cluster, "CREATE FUNCTION sum_rates() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT sum(amount) FROM rates'"
    )
    load_csv(cluster, "rates", "id,amount", [(1, 10), (2, 20)], "--mode=replace")
    with cluster.connect_primary() as connection:
        assert connection.execute("SELECT sum_rates()").fetchall() == [(30,)]
