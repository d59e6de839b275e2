"""Another program can read an export, and gets the table's rows from it."""

import contextlib
import itertools
import os
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow.parquet
import pytest
from support.backups import SMALL_CLUSTER, run_json_command
from support.cluster import run_cluster, wait_until
from support.known_bugs import check_result, mark_known_bug
from support.object_storage import BUCKET, make_s3_variables, run_faulty_proxy, run_s3_server, send_request


class RequestDelay:
    """Delays in the proxy each PUT whose path matches pattern, until is_released is set."""

    def __init__(self):
        self.pattern = None
        self.upload = None
        self.is_reached = threading.Event()
        self.is_released = threading.Event()

    def __call__(self, request, body):
        if self.pattern and request.command == "PUT" and re.search(self.pattern, request.path):
            self.upload = (request.path, body, request.headers)
            self.is_reached.set()
            self.is_released.wait()

    @contextlib.contextmanager
    def delay_uploads(self, pattern):
        self.is_reached.clear()
        self.is_released.clear()
        self.pattern = pattern
        try:
            yield
        finally:
            self.is_released.set()


@pytest.fixture(scope="module")
def s3_port(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3")) as port:
        yield port


@pytest.fixture(scope="module")
def request_delay():
    return RequestDelay()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, s3_port, request_delay):
    """Its nodes and commands have the umask 022, and reach the S3 server through request_delay."""
    with contextlib.ExitStack() as stack:
        stack.callback(os.umask, os.umask(0o022))
        proxy_port = stack.enter_context(run_faulty_proxy(s3_port, itertools.repeat(request_delay)))
        monkeypatch = stack.enter_context(pytest.MonkeyPatch.context())
        for name, value in make_s3_variables(proxy_port).items():
            monkeypatch.setenv(name, value)
        yield stack.enter_context(run_cluster(tmp_path_factory.mktemp("cluster"), *SMALL_CLUSTER))


def read_column(directory, name):
    return pyarrow.parquet.read_table(directory)[name].to_pylist()


@mark_known_bug("nothing claims the destination, and the manifest is written unconditionally")
def test_only_one_of_two_concurrent_exports_succeeds(cluster, administrator, s3_port, request_delay):
    """The second export deletes the files of the first, whose manifest is still being uploaded."""
    administrator.execute("CREATE TABLE shipments (id int PRIMARY KEY)")
    arguments = ["export", "--table=shipments", f"--to=s3://{BUCKET}/shipments"]
    with ThreadPoolExecutor() as pool, request_delay.delay_uploads("shipments/_manifest"):
        first_export = pool.submit(cluster.run_command, *arguments, check=False)
        wait_until(request_delay.is_reached.is_set, "the first export uploads its manifest")
        administrator.execute("INSERT INTO shipments VALUES (1)")
        second_result = cluster.run_command(*arguments, check=False, env=os.environ | make_s3_variables(s3_port))
    results = [first_export.result(), second_result]
    assert all(result.returncode in (0, 1) for result in results), results
    check_result(sorted(result.returncode for result in results), [0, 1])


@mark_known_bug("a worker writes its file under the final name, even if its attempt has been replaced")
def test_replaced_attempt_adds_no_file_to_a_complete_export(cluster, s3_port, request_delay):
    """The upload of a failed worker reaches the server after the manifest."""
    arguments = ["export", "--query=SELECT 1 AS id", f"--to=s3://{BUCKET}/retried"]
    worker_name = cluster.list_nodes("scan_worker")[0]["name"]
    with ThreadPoolExecutor() as pool, request_delay.delay_uploads("retried/.*attempt0"):
        export = pool.submit(run_json_command, cluster, *arguments)
        wait_until(request_delay.is_reached.is_set, "the worker uploads its file")
        cluster.kill_node(worker_name)
        cluster.start_node(worker_name)
        listed_names = set(export.result()["files"])
        path, body, headers = request_delay.upload
        assert send_request(s3_port, "PUT", path, body, headers)[0].status == 200
    late_name = path.removeprefix(f"/{BUCKET}/retried/")
    # Readers of a directory skip hidden files.
    visible_names = {name for name in [*listed_names, late_name] if not name.startswith(("_", "."))}
    check_result(visible_names, listed_names)


@mark_known_bug("a deleted row is decoded from its key, which has no display scale")
def test_deleted_numeric_key_has_the_text_of_its_row(cluster, administrator, tmp_path):
    administrator.execute("CREATE TABLE weights (tons numeric PRIMARY KEY); INSERT INTO weights VALUES (2.50)")
    lsn = run_json_command(cluster, "export", "--table=weights", f"--to=file://{tmp_path}/full")["lsn"]
    administrator.execute("DELETE FROM weights")
    cluster.run_command("export", "--table=weights", f"--since={lsn}", f"--to=file://{tmp_path}/changes")
    check_result(read_column(tmp_path / "changes", "tons"), read_column(tmp_path / "full", "tons"))


@mark_known_bug("the Parquet writer does not check the range of a time")
def test_end_of_day_is_not_exported_as_an_invalid_parquet_time(cluster, tmp_path):
    query = "--query=SELECT time '24:00' AS closing_time"
    result = cluster.run_command("export", query, f"--to=file://{tmp_path}", check=False)
    assert result.returncode == 0 or "closing_time" in result.stderr, result.stderr
    check_result(result.returncode, 1)


@mark_known_bug("exported files get the mode of a node's private data")
def test_exported_files_follow_the_umask(cluster, tmp_path):
    cluster.run_command("export", "--query=SELECT 1 AS id", f"--to=file://{tmp_path}")
    check_result({oct(path.stat().st_mode & 0o777) for path in tmp_path.iterdir()}, {"0o644"})
