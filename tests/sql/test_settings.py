"""Every run-time parameter of PostgreSQL is either accepted or refused with 0A000."""

from support.sql_results import run_simple_query


def test_no_parameter_of_postgres_is_unknown(cluster, postgres):
    with postgres.connect() as reference, cluster.connect_primary() as primary:
        settings = reference.execute("SELECT name, current_setting(name), context FROM pg_settings").fetchall()
        assert len(settings) > 300
        for name, value, context in settings:
            assert run_simple_query(primary, f"SHOW {name}").sqlstate in (None, "0A000"), name
            if context == "user" and name != "search_path":
                assert run_simple_query(primary, f"SET {name} = '{value}'").sqlstate in (None, "0A000"), name


def test_resets_return_to_the_role_of_the_startup_packet(cluster, postgres):
    for open_connection in (postgres.connect, cluster.connect_primary):
        with open_connection() as connection:
            connection.execute("CREATE ROLE startup_role")
    for open_connection in (postgres.connect, cluster.connect_primary, cluster.connect_scan):
        with open_connection(options="-c role=startup_role") as connection:
            for reset in ("DISCARD ALL", "RESET SESSION AUTHORIZATION"):
                connection.execute(reset)
                assert connection.execute("SELECT current_user").fetchone() == ("startup_role",)
