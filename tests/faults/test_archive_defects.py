"""The archiver after an outage or a rollback of the archive's volume."""

import shutil

import pytest
from support.backups import SMALL_CLUSTER
from support.cluster import SIDEDB, run_program, wait_until

from faults.test_archive_faults import (
    assert_backup_recovers,
    list_log_objects,
    mount_archive,
    needs_namespaces,
    publish_load_without_loader,
    read_backup_status,
    read_heads,
    start_backup,
    unmount_archive,
    wait_for_archiver,
)


@needs_namespaces
def test_archiver_without_the_volume_is_replaced_after_an_outage(create_cluster, tmp_path):
    volume = tmp_path / "volume"
    source = start_backup(create_cluster(*SMALL_CLUSTER), volume)
    (tmp_path / "empty").mkdir()
    source.kill_node("controller-1")
    wait_for_archiver(source, "loader-1")
    script = 'mount --bind "$1" "$2" && "$0" cluster start --dir "$3" controller-1'
    run_program("unshare", "--mount", "sh", "-c", script, SIDEDB, tmp_path / "empty", volume, source.directory)
    with unmount_archive(source):
        wait_for_archiver(source, "controller-1")
    wait_until(lambda: read_backup_status(source)["state"] == "on", "loader-1 has taken over again")
    assert_backup_recovers(source)


@pytest.mark.parametrize("stops_cluster", [True, False])
def test_volume_that_is_set_back_to_before_an_image_gets_a_new_timeline(create_cluster, tmp_path, stops_cluster):
    source = start_backup(create_cluster(*SMALL_CLUSTER), tmp_path)
    publish_lsn = publish_load_without_loader(source)
    wait_until(lambda: max(list_log_objects(source), default=0) >= publish_lsn, "a log object has the publish")
    # The second head after a log object certainly covers it.
    for _ in range(2):
        heads = read_heads(source)
        wait_until(lambda heads=heads: read_heads(source) != heads, "the archiver has written a head")
    # The heads go first, so that the copy has every object that they refer to.
    earlier_archive = tmp_path / "earlier"
    shutil.copytree(source.archive_path / "heads", earlier_archive / "heads", ignore=shutil.ignore_patterns(".*"))
    shutil.copytree(
        source.archive_path, earlier_archive, ignore=shutil.ignore_patterns(".*", "heads"), dirs_exist_ok=True
    )
    source.start_node("loader-1")
    wait_until(lambda: read_backup_status(source)["pending_images"] == 0, "the load's rows are archived")
    if stops_cluster:
        source.stop()
    source.archive_path.rename(tmp_path / "later")
    if not stops_cluster:
        wait_until(lambda: read_backup_status(source).get("error"), "the archiver misses its volume")
    mount_archive(source, earlier_archive)
    if stops_cluster:
        source.start()
    assert_backup_recovers(source)
