"""Short runs of the history checker. A seed fixes the settings and the sequence of faults, but not their timing."""

import json
import os
import sys

import pytest
from support.cluster import REPOSITORY, run_program

from faults.injector.namespaces import can_create_namespaces


def run_history_check(output_directory, *options):
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "tests")}
    run_program(
        sys.executable,
        "-m",
        "faults",
        output_directory,
        "--duration=0",
        "--faults=1",
        *options,
        env=environment,
        timeout=900,
    )
    summary = json.loads((output_directory / "summary.json").read_text())
    assert summary["transactions"].keys() >= {"primary committed", "scan committed"}
    assert summary["load_attempts"]["published"] > 1
    return summary


# Of the seeds in this file, only 6 draws the default large_merge_bytes and the small chunk_cache_bytes.
@pytest.mark.parametrize("seed", [1, 6])
def test_process_and_disk_faults_change_no_answer(tmp_path, seed):
    summary = run_history_check(tmp_path, f"--seed={seed}")
    assert summary["faults"].keys() >= {"kill", "pause", "empty directory"}


def test_maintenance_during_faults_changes_no_answer(tmp_path):
    summary = run_history_check(tmp_path, "--maintenance")
    assert summary["faults"].keys() >= {"added log node", "removed log node", "switchover", "rotation", "kill"}


def test_mixed_releases_and_slow_nodes_during_maintenance_change_no_answer(tmp_path):
    summary = run_history_check(tmp_path, "--upgrade")
    expected_kinds = {"upgrade", "downgrade", "finalized upgrade", "slow node", "added log node", "switchover"}
    assert summary["faults"].keys() >= expected_kinds


@pytest.mark.skipif(not can_create_namespaces(), reason="namespaces need root and iproute2")
def test_partitions_and_full_disks_change_no_answer(tmp_path):
    summary = run_history_check(tmp_path, "--seed=2", "--namespaces")
    assert "full disk" in summary["faults"] and any("partition" in kind for kind in summary["faults"])
