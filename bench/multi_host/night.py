"""Runs the booking night on several hosts. It needs only Python's standard library, and contacts no host itself.

Run `plan` once, copy its directory to each host, run `serve` on each, and then `run` on the first.
docs/benchmarks.md has an example.
"""

import argparse
import collections
import dataclasses
import itertools
import json
import os
import signal
import subprocess
import threading
import time
from pathlib import Path
from typing import IO, Any

import tomllib
from host_monitor import monitor_host
from layout import Shape, format_cluster_file, list_hosts

START_TIMEOUT_SECONDS = 120


def create_plan(arguments: argparse.Namespace) -> None:
    shape = Shape(**{field.name: getattr(arguments, field.name) for field in dataclasses.fields(Shape)})
    numbers = itertools.chain(arguments.leading_hosts, itertools.count(arguments.first_host))
    hosts = {arguments.host_format.format(next(numbers)): host for host in list_hosts(shape)}
    overrides = {name: int(value) for name, value in (setting.split("=") for setting in arguments.set)}
    arguments.plan.mkdir(parents=True)
    cluster_file = arguments.plan / "cluster.toml"
    cluster_file.write_text(format_cluster_file(hosts, arguments.data_directory.absolute(), overrides))
    (arguments.plan / "shape.json").write_text(json.dumps(dataclasses.asdict(shape)))
    subprocess.run([arguments.executable, "credentials", "create", f"--cluster={cluster_file}"], check=True)
    for (group, core_count), items in itertools.groupby(
        hosts.items(), lambda item: (item[1].group, item[1].core_count)
    ):
        addresses = [address for address, _ in items]
        print(f"{group}: {len(addresses)} hosts of {core_count} cores, {addresses[0]} to {addresses[-1]}")
    print(f"{len(hosts)} hosts, {sum(host.core_count for host in hosts.values())} cores")


def list_selected_nodes(arguments: argparse.Namespace) -> list[dict[str, Any]]:
    nodes = tomllib.loads((arguments.plan / "cluster.toml").read_text())["node"]
    return [
        node
        for node in nodes
        if node["host"] == arguments.host and (not arguments.node or node["name"] in arguments.node)
    ]


def serve_nodes(arguments: argparse.Namespace) -> None:
    processes = {}
    nodes = list_selected_nodes(arguments)
    if not nodes:
        return
    arguments.output.mkdir(parents=True, exist_ok=True)
    data_directory = Path(nodes[0]["data_directory"]).parent
    data_directory.mkdir(parents=True, exist_ok=True)
    for name in (node["name"] for node in nodes):
        command = [arguments.executable, "serve", f"--cluster={arguments.plan}/cluster.toml", f"--node={name}"]
        with open(arguments.output / f"{name}.log", "ab") as log:
            processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
        (arguments.output / f"{name}.pid").write_text(str(processes[name].pid))
    signal.signal(signal.SIGTERM, lambda *_: [process.terminate() for process in processes.values()])
    with open(arguments.output / f"host-{arguments.host}.jsonl", "a") as output:
        monitor_host(data_directory, processes, output)


def kill_nodes(arguments: argparse.Namespace) -> None:
    for node in list_selected_nodes(arguments):
        process_id_file = arguments.output / f"{node['name']}.pid"
        os.kill(int(process_id_file.read_text()), signal.SIGKILL)
        process_id_file.unlink()


def run_status(arguments: argparse.Namespace, *options: str) -> subprocess.CompletedProcess[str]:
    command = [arguments.executable, "status", f"--cluster={arguments.plan}/cluster.toml", *options]
    return subprocess.run(command, capture_output=True, text=True)


def record_statuses(arguments: argparse.Namespace) -> None:
    """Writes the cluster's totals, and each node's metrics that have changed, without the buckets of histograms."""
    known_metrics: dict[str, dict[str, int]] = collections.defaultdict(dict)
    with open(arguments.output / "statuses.jsonl", "w") as output:
        while True:
            unix_time = time.time()
            status = json.loads(run_status(arguments, "--json").stdout)
            nodes, changed_metrics = status.pop("nodes"), collections.defaultdict(dict)
            for node in nodes:
                for name, value in node["metrics"].items():
                    if "_le_" not in name and value != known_metrics[node["name"]].get(name, 0):
                        known_metrics[node["name"]][name] = changed_metrics[node["name"]][name] = value
            record = {
                "unix_time": round(unix_time, 2),
                **{name: value for name, value in status.items() if not name.endswith("_url")},
                "unavailable_nodes": [node["name"] for node in nodes if node["state"] != "up"],
                "changed_metrics": changed_metrics,
            }
            print(json.dumps(record, separators=(",", ":")), file=output, flush=True)
            time.sleep(max(0, unix_time + arguments.status_interval - time.time()))


def record_progress(lines: IO[str], path: Path) -> None:
    """Prefixes each line with its Unix time."""
    with open(path, "w") as output:
        for line in lines:
            print(f"{time.time():.2f} {line}", end="", file=output, flush=True)


def run_night(arguments: argparse.Namespace) -> None:
    output = arguments.output
    output.mkdir(parents=True, exist_ok=True)
    (output / "exit-code").unlink(missing_ok=True)
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while (check := run_status(arguments, "--check")).returncode != 0:
        if time.monotonic() > deadline:
            (output / "exit-code").write_text(str(check.returncode))
            raise SystemExit(f"the cluster is not healthy after {START_TIMEOUT_SECONDS} s: {check.stderr}")
        time.sleep(1)
    table_rows = json.loads((arguments.plan / "shape.json").read_text())["table_rows"]
    command = [arguments.executable, "bench", "booking-night", f"--cluster={arguments.plan}/cluster.toml", "--json"]
    command += [f"--table-rows={table_rows}", f"--report={output}/report.html", *arguments.night_options]
    threading.Thread(target=record_statuses, args=[arguments], daemon=True).start()
    with open(output / "figures.json", "wb") as figures:
        night = subprocess.Popen(command, stdout=figures, stderr=subprocess.PIPE, text=True)
    progress_recorder = threading.Thread(target=record_progress, args=[night.stderr, output / "progress.log"])
    progress_recorder.start()
    with open(output / "host-client.jsonl", "w") as samples:
        monitor_host(output, {"benchmark": night}, samples)
    progress_recorder.join()
    (output / "final-status.json").write_text(run_status(arguments, "--json", "--usage").stdout)
    (output / "exit-code").write_text(str(night.returncode))
    raise SystemExit(night.returncode)


def wait_for_step(arguments: argparse.Namespace) -> None:
    progress_file = arguments.output / "progress.log"
    while not (arguments.output / "exit-code").exists():
        if arguments.step and progress_file.exists() and arguments.step in progress_file.read_text():
            return
        time.sleep(0.5)
    if arguments.step:
        raise SystemExit(f"the night ended before the step {arguments.step!r}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--executable", type=Path, default="build/install/bin/sidedb")
    commands = parser.add_subparsers(required=True)
    plan = commands.add_parser("plan", help="writes a cluster file and credentials, and prints the hosts it needs")
    serve = commands.add_parser("serve", help="runs and monitors this host's nodes until they have exited")
    kill = commands.add_parser("kill", help="sends SIGKILL to nodes that `serve` has started on this host")
    run = commands.add_parser("run", help="waits for a healthy cluster, and runs the night")
    wait = commands.add_parser("wait", help="returns when the night of `run` has ended, or has reached --step")
    for command, function in [
        (plan, create_plan),
        (serve, serve_nodes),
        (kill, kill_nodes),
        (run, run_night),
        (wait, wait_for_step),
    ]:
        command.set_defaults(function=function)
    for command in (plan, serve, kill, run):
        command.add_argument("--plan", type=Path, required=True, help="the directory that `plan` creates")
    for command in (serve, kill, run, wait):
        command.add_argument("--output", type=Path, required=True, help="the directory for logs and figures")
    for command in (serve, kill):
        command.add_argument("--host", required=True, help="this host's address in the plan")
        command.add_argument("--node", action="append", help="only this node")
    plan.add_argument("--host-format", required=True, help="an address with {} for the host's number")
    plan.add_argument("--first-host", type=int, default=1, help="the number of the first host")
    plan.add_argument("--leading-hosts", type=int, nargs="*", default=[], help="numbers that precede --first-host")
    plan.add_argument("--data-directory", type=Path, required=True, help="the same on each host")
    plan.add_argument("--set", action="append", default=[], metavar="[ROLE.]NAME=VALUE")
    for field in dataclasses.fields(Shape):
        plan.add_argument(f"--{field.name.replace('_', '-')}", type=int, default=field.default)
    run.add_argument("--status-interval", type=float, default=1, help="seconds between polls of all nodes' metrics")
    run.add_argument("night_options", nargs="*", help="after --: options of `sidedb bench booking-night`")
    wait.add_argument("--step", help="text of a progress line, such as 'loading refresh-1'")
    arguments = parser.parse_args()
    arguments.function(arguments)


if __name__ == "__main__":
    main()
