"""Commands whose standard output cannot be written."""

import os
import subprocess


def test_a_command_whose_output_is_lost_exits_with_74(create_cluster):
    cluster = create_cluster("--page-servers=2", "--loaders=1", "--scan-workers=1", "--standbys=0")
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE t (k int PRIMARY KEY)")
    commands = [
        [cluster.executable, "--version"],
        cluster.build_command("url", "primary"),
        cluster.build_command("status"),
        cluster.build_command("status", "--json"),  # longer than the buffer of stdout
        cluster.build_command("load", "--table=t", "--label=first", "-"),
        ["stdbuf", "--output=0", *cluster.build_command("load", "--table=t", "--label=first", "-")],
    ]
    for command in commands:
        with open("/dev/full", "w") as output:
            result = subprocess.run(command, input="k\n1\n", stdout=output, stderr=subprocess.PIPE, text=True)
        assert result.returncode == os.EX_IOERR and "cannot write to standard output" in result.stderr, result
    with cluster.connect_primary() as connection:
        assert connection.execute("TABLE t").fetchall() == [(1,)]
