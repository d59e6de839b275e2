"""Restores of one table into a cluster whose catalog or sequences have changed since the archived position."""

from support.backups import SMALL_CLUSTER, execute_sql, query_rows, wait_until_restorable


def archive_schema(cluster, url, schema):
    """Runs schema, and returns an archived position that includes it."""
    execute_sql(cluster, schema)
    cluster.run_command("backup start", "--to", url)
    return wait_until_restorable(cluster)


def restore_table(cluster, url, lsn, table):
    cluster.run_command("restore", "--from", url, f"--lsn={lsn}", f"--table={table}")


def test_own_archive_is_bound_by_name_after_a_full_restore(create_cluster, tmp_path):
    production, staging = create_cluster(*SMALL_CLUSTER), create_cluster(*SMALL_CLUSTER)
    production_url, staging_url = f"file://{tmp_path}/production", f"file://{tmp_path}/staging"
    function = "CREATE FUNCTION {}() RETURNS int LANGUAGE sql AS 'SELECT {}';"
    price, discount = function.format("get_price", 100), function.format("get_discount", 5)
    archive_schema(
        production, production_url, f"CREATE TYPE state AS ENUM ('new', 'paid', 'shipped'); {discount} {price}"
    )
    lsn = archive_schema(
        staging,
        staging_url,
        f"""CREATE TYPE state AS ENUM ('new', 'shipped'); {price} {discount}
        CREATE TABLE orders (state state, price int DEFAULT get_price()); INSERT INTO orders VALUES ('shipped')""",
    )
    execute_sql(staging, "DROP TABLE orders; DROP TYPE state; DROP FUNCTION get_price; DROP FUNCTION get_discount")
    staging.run_command("restore", "--from", production_url)
    restore_table(staging, staging_url, lsn, "orders")
    execute_sql(staging, "INSERT INTO orders VALUES ('new')")
    assert query_rows(staging, "SELECT state::text, price FROM orders ORDER BY 1") == [("new", 100), ("shipped", 100)]


def test_dropped_table_advances_its_shared_sequence(create_cluster, tmp_path):
    cluster, url = create_cluster(*SMALL_CLUSTER), f"file://{tmp_path}/archive"
    lsn = archive_schema(
        cluster,
        url,
        """CREATE SEQUENCE numbers; CREATE TABLE invoices (number int PRIMARY KEY DEFAULT nextval('numbers'));
        INSERT INTO invoices DEFAULT VALUES""",
    )
    execute_sql(cluster, "DROP TABLE invoices; DROP SEQUENCE numbers; CREATE SEQUENCE numbers")
    restore_table(cluster, url, lsn, "invoices")
    execute_sql(cluster, "INSERT INTO invoices DEFAULT VALUES")


def test_label_of_a_discarded_history_is_found_by_name(create_cluster, tmp_path):
    cluster, url = create_cluster(*SMALL_CLUSTER), f"file://{tmp_path}/archive"
    earlier_lsn = archive_schema(cluster, url, "CREATE TYPE state AS ENUM ('new')")
    execute_sql(cluster, "ALTER TYPE state ADD VALUE 'shipped'")
    execute_sql(cluster, "CREATE TABLE orders (state state); INSERT INTO orders VALUES ('shipped')")
    later_lsn = wait_until_restorable(cluster)
    execute_sql(cluster, "DROP TABLE orders; DROP TYPE state")
    cluster.run_command("restore", "--from", url, f"--lsn={earlier_lsn}")
    execute_sql(cluster, "ALTER TYPE state ADD VALUE 'paid'; ALTER TYPE state ADD VALUE 'shipped'")
    restore_table(cluster, url, later_lsn, "orders")
    assert query_rows(cluster, "SELECT state::text FROM orders") == [("shipped",)]
