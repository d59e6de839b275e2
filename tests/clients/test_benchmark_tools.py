"""The standard benchmark tools run unchanged, and leave consistent tables."""

import os
import re

from support.cluster import DEPENDENCY_DIRECTORY, run_program


def test_pgbench_runs_its_builtin_scripts_in_every_protocol_mode(cluster):
    run_program("pgbench", "--initialize", cluster.primary_url)
    totals_query = """SELECT (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(tbalance) FROM pgbench_tellers),
                             (SELECT sum(bbalance) FROM pgbench_branches)"""
    account_total = branch_total = 0
    with cluster.connect_scan() as scan:
        for protocol in ("simple", "extended", "prepared"):
            for script in ("tpcb-like", "simple-update", "select-only"):
                options = [f"--protocol={protocol}", f"--builtin={script}", "--client=4", "--transactions=25"]
                result = run_program("pgbench", *options, cluster.primary_url)
                assert "processed: 100/100" in result.stdout and "error" not in result.stderr.lower(), result.stderr
                # Each run truncates the history.
                row_count, delta = scan.execute(
                    "SELECT count(*), coalesce(sum(delta), 0) FROM pgbench_history"
                ).fetchone()
                assert row_count == (0 if script == "select-only" else 100)
                account_total += delta
                branch_total += delta if script == "tpcb-like" else 0
                assert scan.execute(totals_query).fetchone() == (account_total, branch_total, branch_total)


def test_sysbench_prepares_runs_and_cleans_up(cluster):
    root = DEPENDENCY_DIRECTORY / "debian/usr"
    libraries = f"{next(root.glob('lib/*-linux-gnu'))}:{DEPENDENCY_DIRECTORY}/env/lib"
    environment = {**os.environ, "LD_LIBRARY_PATH": libraries, "LUA_PATH": f"{root}/share/sysbench/?.lua"}
    with cluster.connect_primary() as primary:
        command = [root / "bin/sysbench", root / "share/sysbench/oltp_read_write.lua", "--db-driver=pgsql"]
        command += [f"--pgsql-host={primary.info.host}", f"--pgsql-port={primary.info.port}"]
        command += [
            "--pgsql-user=sidedb",
            f"--pgsql-password={cluster.read_password()}",
            "--pgsql-db=sidedb",
            "--tables=2",
            "--threads=4",
            "--events=200",
            "--time=0",
        ]
        run_program(*command, "prepare", env=environment)
        assert re.search(r"transactions: +200 ", run_program(*command, "run", env=environment).stdout)
        for table in ("sbtest1", "sbtest2"):
            assert primary.execute(f"SELECT count(*), max(id) FROM {table} WHERE k > 0").fetchone() == (10_000, 10_000)
        run_program(*command, "cleanup", env=environment)
        assert primary.execute("SELECT tablename FROM pg_tables WHERE tablename LIKE 'sbtest%'").fetchall() == []
