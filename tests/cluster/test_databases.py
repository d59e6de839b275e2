"""CREATE DATABASE and DROP DATABASE."""

import psycopg
import pytest
from psycopg import errors
from psycopg.conninfo import make_conninfo
from support.cluster import run_program
from support.loading import run_load, write_csv

SCHEMA = """
CREATE SCHEMA freight; CREATE TYPE mode AS ENUM ('{0}');
CREATE TABLE items (id serial PRIMARY KEY, mode mode DEFAULT '{0}');
CREATE VIEW freight.modes AS SELECT mode FROM items;
CREATE FUNCTION get_name() RETURNS text LANGUAGE sql AS $$SELECT '{0}'$$; INSERT INTO items DEFAULT VALUES"""
RELATION_COUNT = "SELECT count(*) FROM pg_class WHERE relnamespace = 'public'::regnamespace"


def fetch_value(connection, query):
    return connection.execute(query).fetchone()[0]


def test_databases_have_separate_objects(create_cluster):
    cluster = create_cluster()
    with cluster.connect_primary(dbname="postgres") as default:
        default.execute(SCHEMA.format("default"))
        default.execute("CREATE DATABASE second ENCODING 'utf-8' TEMPLATE template0")
        with cluster.connect_primary(dbname="second") as second:
            assert fetch_value(second, RELATION_COUNT) == 0
            second.execute(SCHEMA.format("second"))
            second.execute("INSERT INTO items (id) SELECT generate_series(2, 30000); CREATE INDEX ON items (mode)")
            with (
                cluster.connect_scan(dbname="second") as scan,
                scan.cursor().copy("COPY items (id) FROM STDIN") as copy,
            ):
                copy.write_row([0])
            for connection, name in ((default, "default"), (second, "second")):
                assert fetch_value(connection, "SELECT get_name()") == name
            second.execute("SET sidedb.statement_row_budget = 100")
            assert fetch_value(second, "SELECT count(*) FROM items") == 30001
            second.execute("UPDATE items SET mode = 'second'")
            assert fetch_value(default, "SELECT count(*) FROM items") == 1
    run_load(cluster, "--table", "items", write_csv(cluster.directory / "items.csv", [(5,)], ["id"]))
    cluster.stop()
    cluster.start()
    for connect in (cluster.connect_primary, cluster.connect_scan):
        for database, row, relation_count in (("sidedb", ("default", 2), 3), ("second", ("second", 30001), 4)):
            with connect(dbname=database) as connection:
                assert connection.execute("SELECT mode, count(*) FROM freight.modes GROUP BY 1").fetchall() == [row]
                assert fetch_value(connection, RELATION_COUNT) == relation_count
    with cluster.connect_primary() as default:
        assert default.execute("SELECT datname FROM pg_database ORDER BY 1").fetchall() == [("second",), ("sidedb",)]
        default.execute("DROP DATABASE second")
        with pytest.raises(psycopg.OperationalError, match='database "second" does not exist'):
            cluster.connect_primary(dbname="second")
        default.execute("CREATE DATABASE second")
        with cluster.connect_primary(dbname="second") as second:
            assert fetch_value(second, RELATION_COUNT) == 0
            second.execute("DROP SCHEMA public")
        assert fetch_value(default, "SELECT count(*) FROM freight.modes") == 2


def test_database_statements_are_checked(cluster, administrator):
    administrator.execute("CREATE ROLE tester")
    administrator.execute("CREATE DATABASE tests")
    with cluster.connect_primary(dbname="tests") as tests:
        tests.execute("CREATE TABLE items (id int); ALTER TABLE items OWNER TO tester")
        for statement, error in {
            "CREATE DATABASE tests": errors.DuplicateDatabase,
            "CREATE DATABASE postgres": errors.DuplicateDatabase,
            "CREATE DATABASE copy TEMPLATE tests": errors.FeatureNotSupported,
            "SELECT 1; CREATE DATABASE other": errors.ActiveSqlTransaction,
            "DROP DATABASE unknown": errors.InvalidCatalogName,
            "DROP DATABASE tests": errors.ObjectInUse,
            "DROP ROLE tester": errors.DependentObjectsStillExist,
        }.items():
            with pytest.raises(error):
                administrator.execute(statement)
    with cluster.connect_primary(options="-c role=tester") as tester, pytest.raises(errors.InsufficientPrivilege):
        tester.execute("DROP DATABASE tests")
    administrator.execute("DROP DATABASE tests")
    administrator.execute("DROP ROLE tester")


@pytest.mark.parametrize("endpoint", ["primary_url", "stable_primary_url", "scan_url"])
def test_unknown_database_name_is_refused(cluster, administrator, endpoint):
    url, name = cluster.get_status()[endpoint], f"unknown_{endpoint}"
    with pytest.raises(psycopg.OperationalError, match=f'database "{name}" does not exist'):
        psycopg.connect(url, dbname=name)
    for statement in (f"GRANT CREATE ON DATABASE {name} TO PUBLIC", f"ALTER DATABASE {name} SET lock_timeout = 1"):
        with pytest.raises(errors.InvalidCatalogName):
            administrator.execute(statement)
    run_program("createdb", "--maintenance-db", make_conninfo(cluster.primary_url, dbname="postgres"), name)
    psycopg.connect(url, dbname=name).close()


def test_advisory_locks_belong_to_a_database(cluster, administrator):
    administrator.execute("CREATE DATABASE locks")
    administrator.execute("SELECT pg_advisory_lock(1)")
    with cluster.connect_primary(dbname="locks") as other:
        assert fetch_value(other, "SELECT pg_try_advisory_lock(1)")
        with cluster.connect_primary(dbname="locks") as third, cluster.connect_primary(dbname="template1") as default:
            assert not fetch_value(third, "SELECT pg_try_advisory_lock(1)")
            assert not fetch_value(default, "SELECT pg_try_advisory_lock(1)")
            assert fetch_value(other, "SELECT pg_advisory_unlock(1)")
            assert fetch_value(third, "SELECT pg_try_advisory_lock(1)")


def test_notification_channels_belong_to_a_database(cluster, administrator):
    administrator.execute("CREATE DATABASE channels")
    with cluster.connect_primary(dbname="channels") as other, cluster.connect_primary() as default:
        payloads = {default: [], other: []}
        for connection, received in payloads.items():
            connection.add_notify_handler(lambda notification, received=received: received.append(notification.payload))
            connection.execute("LISTEN events")
        for connection, payload in ((default, "first"), (other, "second"), (default, "third"), (other, "fourth")):
            connection.execute(f"NOTIFY events, '{payload}'")
        assert list(payloads.values()) == [["first", "third"], ["second", "fourth"]]


def test_privileges_and_defaults_belong_to_a_database(create_cluster):
    cluster = create_cluster()
    with cluster.connect_primary() as default:
        default.execute("CREATE DATABASE second")
        default.execute("""
            CREATE ROLE clerk LOGIN PASSWORD 'secret'; GRANT CREATE ON DATABASE second TO clerk;
            REVOKE TEMPORARY ON DATABASE sidedb FROM PUBLIC; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk;
            ALTER DATABASE sidedb SET lock_timeout = '1s'; ALTER DATABASE second SET statement_timeout = '2min';
            ALTER ROLE clerk IN DATABASE second SET application_name = 'desk';
            ALTER DATABASE second CONNECTION LIMIT 1; CREATE TABLE items (id int)""")
    with cluster.connect_primary(dbname="second") as second:
        second.execute("ALTER DEFAULT PRIVILEGES GRANT INSERT ON TABLES TO clerk; CREATE TABLE items (id int)")
    cluster.stop()
    cluster.start()
    query = """
        SELECT has_database_privilege(current_database(), 'CREATE'), has_database_privilege(oid, 'TEMPORARY'),
            has_table_privilege('items', 'SELECT'), has_table_privilege('items', 'INSERT'), datconnlimit,
            current_setting('lock_timeout'), current_setting('statement_timeout'), current_setting('application_name')
        FROM pg_database WHERE datname = current_database()"""
    login = {"user": "clerk", "password": "secret"}
    with cluster.connect_primary(**login) as default, cluster.connect_primary(dbname="second", **login) as second:
        assert default.execute(query).fetchone() == (False, False, True, False, -1, "1s", "0", "")
        assert second.execute(query).fetchone() == (True, True, False, True, 1, "0", "2min", "desk")
        for statement in ("CREATE SCHEMA drafts", "CREATE TEMP TABLE drafts ()"):
            second.execute(statement)
            with pytest.raises(errors.InsufficientPrivilege):
                default.execute(statement)
        with pytest.raises(psycopg.OperationalError, match='too many connections for database "second"'):
            cluster.connect_scan(dbname="second", **login)
    with cluster.connect_primary() as default:
        default.execute("DROP OWNED BY clerk")
        with cluster.connect_primary(dbname="second") as second:
            assert fetch_value(second, "SELECT count(*) FROM pg_default_acl") == 1
        default.execute("DROP DATABASE second")
        assert fetch_value(default, "SELECT count(*) FROM pg_db_role_setting") == 1
        default.execute("DROP ROLE clerk")
