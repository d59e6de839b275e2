"""Every node uses the time zone rules of the executable, whatever its host has."""

import shutil

from support.cluster import DEPENDENCY_DIRECTORY, SIDEDB, run_program


def test_rules_of_the_host_are_ignored(create_cluster, monkeypatch, tmp_path):
    (tmp_path / "Europe").mkdir()
    shutil.copy(DEPENDENCY_DIRECTORY / "env/share/zoneinfo/Asia/Tokyo", tmp_path / "Europe/Oslo")
    monkeypatch.setenv("TZDIR", str(tmp_path))
    cluster = create_cluster()
    input_path = tmp_path / "arrivals.csv"
    input_path.write_text("id,arrival\n1,2026-07-01 12:00\n")
    with cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        primary.execute("CREATE TABLE arrivals (id int PRIMARY KEY, arrival timestamptz)")
        options = ["--cluster", cluster.cluster_file, "--table=arrivals", "--time-zone=Europe/Oslo"]
        run_program(SIDEDB, "load", *options, input_path)
        primary.execute("INSERT INTO arrivals VALUES (2, '2026-07-01 12:00 Europe/Oslo')")
        query = "SELECT arrival::text, (arrival AT TIME ZONE 'Europe/Oslo')::text FROM arrivals"
        for connection in (primary, scan):
            assert connection.execute(query).fetchall() == [("2026-07-01 10:00:00+00", "2026-07-01 12:00:00")] * 2


def test_every_zone_equals_postgres(cluster, postgres):
    times = ["1890-01-01", "1975-07-01", "2026-01-01", "2026-07-01", "2090-07-01"]
    query = "SELECT current_setting('TimeZone')" + "".join(f", '{time} 00:00Z'::timestamptz::text" for time in times)
    with cluster.connect_primary() as primary, postgres.connect() as reference:
        names = reference.execute("SELECT lower(name) FROM pg_timezone_names WHERE name ~ '^[A-Z]'").fetchall()
        assert len(names) > 500
        for (name,) in names:
            for connection in (primary, reference):
                connection.execute(f"SET TimeZone = '{name}'")
            assert primary.execute(query).fetchall() == reference.execute(query).fetchall(), name
