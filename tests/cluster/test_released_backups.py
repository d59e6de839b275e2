"""The backups and server-side objects that releases have written open whole, and a running backup continues."""

import json
import tarfile

import psycopg
import pytest
from released_formats.write_backup_archive import read_state
from support.backups import execute_sql, run_archive_command, run_restored_cluster, wait_until_restorable
from support.cluster import REPOSITORY
from support.released_clusters import run_released_cluster

ARCHIVES = [REPOSITORY / "tests/released_formats/backup-4.tar.xz"]
pytestmark = pytest.mark.parametrize("archive_path", ARCHIVES, ids=lambda path: path.name)


def read_positions(directory):
    return json.loads((directory / "expected.json").read_text())["positions"]


def read_json_state(cluster):
    return json.loads(json.dumps(read_state(cluster)))


def check_definitions(cluster):
    with cluster.connect_primary(dbname="billing") as connection, connection.transaction(force_rollback=True):
        row = connection.execute("INSERT INTO orders DEFAULT VALUES RETURNING *").fetchone()
        assert row[0] > 300 and row[1:] == ("quoted", 7, 14)
        assert connection.execute("INSERT INTO notes VALUES (3) RETURNING revision").fetchall() == [(1,)]
    with cluster.connect_primary(dbname="billing", user="clerk", password="clerk-password") as connection:
        assert connection.execute("SELECT count_orders(), get_definer()").fetchall() == [(300, "accountant")]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("TABLE orders")


def test_each_position_of_a_released_backup_is_restored(archive_path, tmp_path):
    with tarfile.open(archive_path) as archive:
        archive.extractall(tmp_path, filter="data")
    url = f"file://{tmp_path}/archive"
    assert run_archive_command("verify", url)[0] == 0
    for position in read_positions(tmp_path):
        with run_restored_cluster(tmp_path / str(position["lsn"]), url, f"--lsn={position['lsn']}") as target:
            assert read_json_state(target) == position["state"]
            check_definitions(target)


def test_an_upgraded_cluster_keeps_its_objects_and_continues_its_backup(archive_path, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    url = f"file://{tmp_path}/archive"
    with run_released_cluster(archive_path, tmp_path) as cluster:
        earlier_position, last_position = read_positions(tmp_path)
        assert read_json_state(cluster) == last_position["state"]
        check_definitions(cluster)
        execute_sql(cluster, "UPDATE orders SET price = price + 1000 WHERE id < 50")
        latest_state = read_json_state(cluster)
        wait_until_restorable(cluster)
        cluster.run_command("backup stop")
    assert run_archive_command("verify", url)[0] == 0
    with run_restored_cluster(tmp_path / "latest", url) as target:
        assert read_json_state(target) == latest_state
    with run_restored_cluster(tmp_path / "earlier", url, f"--lsn={earlier_position['lsn']}") as target:
        assert read_json_state(target) == earlier_position["state"]
