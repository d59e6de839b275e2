"""Cluster directories that releases have written open whole. tests/released_formats has the archives."""

import contextlib
import json
import struct

import psycopg
import pytest
from support.cluster import REPOSITORY, wait_until
from support.loading import generate_items, run_load, write_csv
from support.released_clusters import run_released_cluster
from support.sql_results import read_text_rows

SEGMENT_FORMAT_VERSION = 3
ARCHIVES = sorted((REPOSITORY / "tests/released_formats").glob("format-*.tar.xz"))
CHECK_ARCHIVE = REPOSITORY / "tests/released_formats/checks-0.1.0.tar.xz"


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name)
def released_cluster(request, tmp_path):
    with run_released_cluster(request.param, tmp_path) as cluster:
        yield cluster


def read_expected(cluster, key):
    return json.loads((cluster.directory / "expected.json").read_text())[key]


def check_rows(cluster):
    with cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        for query, expected_rows in read_expected(cluster, "rows_by_query").items():
            assert read_text_rows(primary, query) == expected_rows, query
            assert read_text_rows(scan, query) == expected_rows, query


def repeat_load(cluster, load):
    return run_load(cluster, "--label", load["label"], *load["options"], cluster.import_directory / load["file"])


def read_sources(cluster, table):
    """Returns the source column by id, on which both endpoints must agree."""
    with cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        sources = dict(primary.execute(f"TABLE {table}"))
        assert dict(scan.execute(f"TABLE {table}")) == sources
    return sources


def read_segment_versions(cluster):
    """A segment file ends with its format version and a magic number."""
    versions = set()
    for path in cluster.directory.glob("data/*/segments/*.segment"):
        with contextlib.suppress(FileNotFoundError):
            if (contents := path.read_bytes()).endswith(b"SSEG"):
                versions.add(struct.unpack("<I", contents[-8:-4])[0])
    return versions


def test_each_release_has_an_archive():
    assert [path.name for path in ARCHIVES] == [f"format-{number}.tar.xz" for number in range(1, 5)]


@pytest.mark.parametrize("released_cluster", ARCHIVES[1:], indirect=True, ids=lambda path: path.name)
def test_roles_keep_their_passwords_and_privileges(released_cluster):
    cluster = released_cluster
    for role in read_expected(cluster, "roles"):
        for connect in (cluster.connect_primary, cluster.connect_scan):
            with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
                connect(user=role["name"], password="incorrect")
            with connect(user=role["name"], password=role["password"]) as connection:
                for table, can_select in role["can_select"].items():
                    with (
                        contextlib.nullcontext() if can_select else pytest.raises(psycopg.errors.InsufficientPrivilege)
                    ):
                        connection.execute(f"SELECT * FROM {table} LIMIT 1")


def test_every_replica_has_its_rows_also_after_a_restart(released_cluster):
    cluster = released_cluster
    check_rows(cluster)
    for node in cluster.list_nodes("page_server"):
        cluster.stop()
        cluster.start()
        wait_until(lambda: cluster.get_status()["under_replicated_shards"] == 0, "every replica is complete")
        cluster.kill_node(node["name"])
        check_rows(cluster)


def test_segments_migrate_to_the_current_format_without_any_write(released_cluster):
    cluster = released_cluster
    wait_until(lambda: read_segment_versions(cluster) == {SEGMENT_FORMAT_VERSION}, "no older segment is left")
    check_rows(cluster)
    cluster.stop()
    cluster.start()
    check_rows(cluster)


def test_labels_do_not_apply_again(released_cluster):
    cluster = released_cluster
    for load in read_expected(cluster, "loads"):
        assert repeat_load(cluster, load)["state"] == "already_published"
    check_rows(cluster)


@pytest.mark.parametrize("released_cluster", ARCHIVES[2:], indirect=True, ids=lambda path: path.name)
def test_new_extracts_are_ordered_against_published_ones(released_cluster):
    cluster = released_cluster
    extracts = [load for load in read_expected(cluster, "loads") if "key" in load]
    assert [extract["label"] for extract in extracts] == ["by-lsn", "by-time", "by-outage-time"]
    expected_sources = read_sources(cluster, "extracts")
    for extract in extracts:
        for order, expected_source in [("earlier", extract["label"]), ("later", "later")]:
            path = write_csv(cluster.directory / "next.csv", [[extract["key"], order]], ["id", "source"])
            run_load(
                cluster, "--table=extracts", "--on-conflict=keep-newer", "--since", extract[f"{order}_since"], path
            )
            expected_sources[extract["key"]] = expected_source
            assert read_sources(cluster, "extracts") == expected_sources


@pytest.mark.parametrize("released_cluster", ARCHIVES[2:], indirect=True, ids=lambda path: path.name)
def test_a_sealed_extract_finishes_and_keeps_later_extracts_and_commits(released_cluster):
    cluster = released_cluster
    load = read_expected(cluster, "open_loads")[0]
    expected_sources = read_sources(cluster, "extracts") | {8: "sealed", 9: "sealed"}
    for expected_state in ("published", "already_published"):
        assert repeat_load(cluster, load)["state"] == expected_state
        assert read_sources(cluster, "extracts") == expected_sources


@pytest.mark.parametrize("released_cluster", ARCHIVES[2:], indirect=True, ids=lambda path: path.name)
def test_a_sealed_load_without_a_position_is_repeated_with_one(released_cluster):
    explicit_load, load = read_expected(released_cluster, "open_loads")
    with pytest.raises(AssertionError, match="requires --since"):
        repeat_load(released_cluster, load)
    load["options"].append(explicit_load["options"][-1])
    assert repeat_load(released_cluster, load)["state"] == "published"
    assert read_sources(released_cluster, "rates") == {1: "commit", 3: "sealed-default", 4: "sealed-default"}


@pytest.mark.parametrize("released_cluster", ARCHIVES[2:], indirect=True, ids=lambda path: path.name)
def test_a_sequence_keeps_its_increment_and_repeats_no_value(released_cluster):
    with released_cluster.connect_primary() as primary:
        [last_value] = primary.execute("SELECT max(position) FROM keyless WHERE note = 'invoice'").fetchone()
        [next_value] = primary.execute("SELECT nextval('sales.invoice_numbers')").fetchone()
    assert next_value > last_value >= 1030 and next_value % 10 == 0


def test_sequences_constraints_and_loads_continue(released_cluster):
    cluster = released_cluster
    with cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        greatest_id = primary.execute("SELECT max(id) FROM sales.calls").fetchone()[0]
        assert primary.execute("INSERT INTO sales.calls DEFAULT VALUES RETURNING id").fetchone()[0] > greatest_id
        for statement, error in [
            ("INSERT INTO sales.calls (port) VALUES ('USLAX')", psycopg.errors.ForeignKeyViolation),
            ("INSERT INTO sales.ports VALUES ('USLAX', 'Hamburg')", psycopg.errors.UniqueViolation),
            ("UPDATE sales.ports SET depth = 0", psycopg.errors.CheckViolation),
        ]:
            with pytest.raises(error):
                primary.execute(statement)

        expected_rows = {row[0]: row for row in primary.execute("SELECT * FROM items")}
        new_rows = generate_items(range(0, 8000, 3), 9)
        expected_rows |= {row[0]: row for row in new_rows}
        path = write_csv(cluster.directory / "next.csv", new_rows)
        run_load(cluster, "--table", "items", "--on-conflict", "replace", path)
        for connection in (primary, scan):
            assert connection.execute("SELECT * FROM items ORDER BY id").fetchall() == sorted(expected_rows.values())


@pytest.mark.parametrize("released_cluster", [CHECK_ARCHIVE], indirect=True, ids=lambda path: path.name)
def test_stored_check_is_enforced_or_can_be_dropped(released_cluster):
    with released_cluster.connect_primary() as primary:
        primary.execute("INSERT INTO mixed_collations VALUES ('b')")
        with pytest.raises(psycopg.errors.CheckViolation):
            primary.execute("INSERT INTO mixed_collations VALUES ('B')")
        primary.execute("INSERT INTO malformed_interval VALUES ('10 days 11:59:59')")
        with pytest.raises(psycopg.errors.CheckViolation, match="malformed_interval_value_check"):
            primary.execute("INSERT INTO malformed_interval VALUES ('10 days 12:00:00')")
        for table in ("malformed_interval", "row_as_json_key"):
            primary.execute(f"ALTER TABLE {table} DROP CONSTRAINT {table}_value_check")
            primary.execute(f"INSERT INTO {table} DEFAULT VALUES")


@pytest.mark.parametrize("released_cluster", [CHECK_ARCHIVE], indirect=True, ids=lambda path: path.name)
def test_stored_check_with_invalid_expression_accepts_rows(released_cluster):
    with released_cluster.connect_primary() as primary:
        for table in ("malformed_interval", "row_as_json_key"):
            assert primary.execute(f"INSERT INTO {table} DEFAULT VALUES").rowcount == 1
