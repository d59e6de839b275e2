"""Runs the scripts of bench/multi_host with one loopback address for each host."""

import json
import random
import subprocess
import sys
import time
from pathlib import Path

from support.cluster import SIDEDB, run_program

SCRIPT_DIRECTORY = Path(__file__).resolve().parents[2] / "bench/multi_host"
NIGHT = [sys.executable, SCRIPT_DIRECTORY / "night.py", f"--executable={SIDEDB}"]
SHAPE = ["--table-rows=100000", "--page-servers=3", "--worker-hosts=2", "--worker-cores=2", "--primary-cores=2"]
HOST_COUNT = 11
NIGHT_OPTIONS = ["--rate=300", "--analysts=3", "--connections=8", "--idle-seconds=1", "--refreshes=2"]


def test_night_with_two_input_disks_and_a_killed_loader(tmp_path):
    host_format = f"127.{random.randrange(1, 255)}.{random.randrange(256)}.{{}}"
    plan, output = f"--plan={tmp_path}/plan", f"--output={tmp_path}/output"
    settings = ["--set=minimum_history_ms=500", "--set=read_lease_ms=3000", f"--memory-bytes-per-core={256 << 20}"]
    run_program(*NIGHT, "plan", plan, f"--host-format={host_format}", f"--data-directory={tmp_path}", *SHAPE, *settings)
    hosts = [f"--host={host_format.format(number)}" for number in range(1, HOST_COUNT + 1)]
    servers = [subprocess.Popen([*NIGHT, "serve", plan, output, host]) for host in hosts]
    try:
        with subprocess.Popen([*NIGHT, "run", plan, output, "--", *NIGHT_OPTIONS, "--limit-input-disk"]) as night:
            run_program(*NIGHT, "wait", output, "--step=transactions/s")
            run_program(*NIGHT, "kill", plan, output, hosts[-1], "--node=loader-4")
            input_counts = set()
            while night.poll() is None:
                input_counts.add(len(list(tmp_path.glob(f"{host_format.format(HOST_COUNT)}/import/*/shipments-*"))))
                time.sleep(0.1)
    finally:
        for server in servers:
            server.terminate()
        for server in servers:
            server.wait()
    assert night.returncode == 0, (tmp_path / "output/progress.log").read_text()
    assert json.loads((tmp_path / "output/figures.json").read_text())["wrong_answers"] == 0
    assert max(input_counts) == 1
    report = run_program(sys.executable, SCRIPT_DIRECTORY / "report.py", tmp_path / "output").stdout
    assert "wrong_answers=0" in report and "exit codes: {'loader-4': -9}" in report
    assert "2 worker hosts" in report
    assert "step: loading refresh-2: build" in (tmp_path / "output/progress.log").read_text()
