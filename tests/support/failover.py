"""Changes of a test cluster's primary, and the sessions that outlive them."""

import contextlib
import json
import signal

import psycopg

from support.cluster import SIDEDB, run_program, wait_until


@contextlib.contextmanager
def open_gateway_connections(cluster, **common_options):
    """Yields a function that opens an autocommit connection to the gateway, and closes all of them afterwards."""
    url = cluster.get_status()["stable_primary_url"]
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(
            contextlib.closing(psycopg.connect(url, autocommit=True, **common_options, **options))
        )


def switch_primary(cluster, *options, check=True):
    result = run_program(
        SIDEDB, "primary", "switchover", "--cluster", cluster.cluster_file, "--json", *options, check=check
    )
    return json.loads(result.stdout) if check else result


def replace_primary(cluster, method="kill"):
    name = cluster.list_nodes("primary")[0]["name"]
    if method == "switchover":
        switch_primary(cluster, "--grace-seconds=0")
        return
    cluster.signal_node(name, signal.SIGSTOP)
    if method == "pause":
        wait_until(lambda: cluster.list_nodes("primary")[0]["name"] != name, "a standby has taken over")
    cluster.kill_node(name)
    wait_until(lambda: cluster.list_nodes("primary")[0]["name"] != name, "a standby has taken over")
    cluster.start_node(name)
