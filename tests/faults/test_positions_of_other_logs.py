"""A `keep-newer` load never takes the position of another log for one after the commits of this log."""

import shutil

from support.backups import SMALL_CLUSTER, query_rows, read_current_lsn, wait_until_restorable

from faults.test_reused_positions import create_small_cluster, grow_log, load_extract_after_commits

KEPT_COMMITS_QUERY = "SELECT k, v FROM t WHERE k <= 2 ORDER BY k"


def test_a_position_of_the_source_keeps_the_commits_after_a_table_restore(create_cluster, tmp_path):
    url = f"file://{tmp_path}/archive"
    source = create_small_cluster(create_cluster)
    source.run_command("backup start", "--to", url)
    grow_log(source, 5)
    source_lsn = wait_until_restorable(source)
    target = create_cluster(*SMALL_CLUSTER)
    for table in ("t", "u"):
        target.run_command("restore", "--from", url, "--table", table)
    load_extract_after_commits(target, source_lsn)
    assert query_rows(target, KEPT_COMMITS_QUERY) == [(1, -1)]


def test_a_position_after_lost_skips_never_denotes_a_later_commit(create_cluster, tmp_path):
    """Each skip has 2^44 to 2^45 positions, so two are longer than one, and shorter than four."""
    cluster = create_small_cluster(create_cluster)
    cluster.stop()
    shutil.copytree(cluster.directory / "data", tmp_path / "snapshot")
    cluster.start()
    for _ in range(2):
        cluster.run_command("log accept-data-loss")
    lost_lsn = read_current_lsn(cluster)
    cluster.stop()
    shutil.rmtree(cluster.directory / "data")
    shutil.move(tmp_path / "snapshot", cluster.directory / "data")
    cluster.start()
    cluster.run_command("log accept-data-loss")
    query_rows(cluster, "UPDATE t SET v = -3 WHERE k = 3 RETURNING k")
    for _ in range(3):
        cluster.run_command("log accept-data-loss")
    load_extract_after_commits(cluster, lost_lsn)
    assert query_rows(cluster, "SELECT v FROM t WHERE k = 3") == [(-3,)]


def test_a_restore_does_not_report_full_log_disks(create_cluster, tmp_path):
    url = f"file://{tmp_path}/archive"
    source = create_small_cluster(create_cluster)
    source.run_command("backup start", "--to", url)
    wait_until_restorable(source)
    assert "no space" not in create_cluster(*SMALL_CLUSTER).run_command("restore", "--from", url).stderr
