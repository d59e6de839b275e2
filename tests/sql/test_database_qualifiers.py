"""Names that start with the current database."""


def test_name_may_start_with_the_current_database(cluster, administrator):
    name = f"{administrator.info.dbname}.public.ports"
    administrator.execute(f"CREATE TABLE {name} AS SELECT 1 AS id; COMMENT ON COLUMN {name}.id IS 'key'")
    with cluster.connect_scan() as scan:
        for connection in (administrator, scan):
            assert connection.execute(f"SELECT {name}.id FROM {name}").fetchall() == [(1,)]
            assert connection.execute(f"SELECT '{name}'::regclass").fetchall() == [("ports",)]
    administrator.execute(f"DROP TABLE {name}")
