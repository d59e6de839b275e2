"""Another program can read an export, and gets the table's rows from it."""

import contextlib
import itertools
import json
import os
import re
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow.fs
import pytest
from support.backups import SMALL_CLUSTER, run_json_command
from support.cluster import run_cluster, wait_until
from support.object_storage import BUCKET, CREDENTIALS, make_s3_variables, run_faulty_proxy, run_s3_server, send_request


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
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")  # for PyArrow
        for name, value in make_s3_variables(proxy_port).items():
            monkeypatch.setenv(name, value)
        yield stack.enter_context(run_cluster(tmp_path_factory.mktemp("cluster"), *SMALL_CLUSTER))


def read_s3_export(s3_port, directory):
    """Returns the manifest, after checking that the directory has exactly its files."""
    access_key, secret_key = CREDENTIALS.values()
    store = pyarrow.fs.S3FileSystem(
        access_key=access_key,
        secret_key=secret_key,
        region="us-east-1",
        endpoint_override=f"http://127.0.0.1:{s3_port}",
    )
    manifest = json.loads(store.open_input_stream(f"{BUCKET}/{directory}/_manifest.json").read())
    names = [file.base_name for file in store.get_file_info(pyarrow.fs.FileSelector(f"{BUCKET}/{directory}"))]
    assert sorted(names) == sorted(["_manifest.json", *(file["name"] for file in manifest["files"])])
    return manifest


@pytest.mark.parametrize(
    ("step", "expected_exit_codes"),
    [("_sidedb-", [1, 0]), ("_manifest.claim", [1, 0]), ("sidedb-", [0, 1]), ("_manifest.json", [0, 1])],
    ids=["staging", "claim", "move", "manifest"],
)
def test_only_one_of_two_concurrent_exports_succeeds(
    cluster, s3_port, request_delay, tmp_path, step, expected_exit_codes
):
    """The second export runs while the first one waits for a request of step."""
    directory = tmp_path.name
    arguments = ["export", "--json", "--query=SELECT 1 AS id", f"--to=s3://{BUCKET}/{directory}"]
    with ThreadPoolExecutor() as pool, request_delay.delay_uploads(f"{directory}/{step}"):
        first_export = pool.submit(cluster.run_command, *arguments, check=False)
        wait_until(request_delay.is_reached.is_set, f"the first export uploads {step}")
        request_delay.pattern = None
        second_result = cluster.run_command(*arguments, check=False)
    results = [first_export.result(), second_result]
    assert [result.returncode for result in results] == expected_exit_codes, results
    successful_result, failed_result = sorted(results, key=lambda result: result.returncode)
    assert "complete export already" in failed_result.stderr
    manifest = read_s3_export(s3_port, directory)
    assert [file["name"] for file in manifest["files"]] == json.loads(successful_result.stdout)["files"]


def test_next_run_completes_the_export_of_a_command_that_died_after_its_claim(cluster, s3_port, request_delay):
    destination = f"--to=s3://{BUCKET}/killed"
    with request_delay.delay_uploads("killed/sidedb-"):
        with subprocess.Popen(cluster.build_command("export", "--query=SELECT 1 AS id", destination)) as process:
            wait_until(request_delay.is_reached.is_set, "the export moves its file")
            process.kill()
        request_delay.pattern = None
        result = cluster.run_command("export", "--query=SELECT 2 AS id", destination, check=False)
        assert result.returncode == 1 and "complete export already" in result.stderr
        assert read_s3_export(s3_port, "killed")["query"] == "SELECT 1 AS id"


def test_export_outlasts_an_outage_after_its_claim(cluster, s3_port):
    """The outage lasts for more attempts than one request makes."""
    statuses = iter([503] * 7)

    def fail_copies(request, _body):
        return next(statuses, None) if "x-amz-copy-source" in request.headers else None

    with run_faulty_proxy(s3_port, itertools.repeat(fail_copies)) as port:
        cluster.run_command(
            "export", "--query=SELECT 1 AS id", f"--to=s3://{BUCKET}/outage", env=os.environ | make_s3_variables(port)
        )
    assert next(statuses, None) is None and read_s3_export(s3_port, "outage")["rows"] == 1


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
    assert visible_names == listed_names


@pytest.mark.parametrize(
    ("key_type", "key_text", "equal_text"), [("numeric", "2.50", "2.5"), ("bpchar", "a  ", "a"), ("float8", "-0", "0")]
)
def test_consumer_that_compares_the_text_of_keys_gets_the_table(
    cluster, administrator, tmp_path, key_type, key_text, equal_text
):
    def export_rows(name, *options):
        output = run_json_command(
            cluster, "export", "--table=weights", "--format=csv", f"--to=file://{tmp_path}/{name}", *options
        )
        lines = [line for file in output["files"] for line in (tmp_path / name / file).read_text().splitlines()[1:]]
        return output["lsn"], [tuple(line.split(",")) for line in lines]

    administrator.execute(
        f"""DROP TABLE IF EXISTS weights;
            CREATE TABLE weights (id int, tons {key_type}, price int, PRIMARY KEY (id, tons))"""
    )
    administrator.execute(f"INSERT INTO weights SELECT i, '{key_text}', 1 FROM generate_series(1, 3000) i")
    lsn, initial_rows = export_rows("initial")
    administrator.execute(
        f"""DELETE FROM weights WHERE id BETWEEN 10 AND 600 OR id % 700 = 0;
            UPDATE weights SET tons = '{equal_text}' WHERE id IN (1, 1000);
            UPDATE weights SET price = 2 WHERE id IN (2, 3000);
            INSERT INTO weights VALUES (0, '{key_text}', 3), (20, '{equal_text}', 3), (3001, '{key_text}', 3)"""
    )
    changes = export_rows("changes", f"--since={lsn}")[1]
    changed_keys = {row[:2] for row in changes}
    rows = [row for row in initial_rows if row[:2] not in changed_keys] + [row[:3] for row in changes if row[3] == "f"]
    assert sorted(rows) == sorted(export_rows("final")[1])
    assert [row for row in changes if row[0] == "2"] == [("2", key_text, "2", "f")]


def test_end_of_day_is_not_exported_as_an_invalid_parquet_time(cluster, tmp_path):
    query = "--query=SELECT time '24:00' AS closing_time"
    result = cluster.run_command("export", query, f"--to=file://{tmp_path}", check=False)
    assert result.returncode == 1 and '"closing_time" has the value 24:00:00' in result.stderr


def test_exported_files_follow_the_umask(cluster, tmp_path):
    cluster.run_command("export", "--query=SELECT 1 AS id", f"--to=file://{tmp_path}")
    assert {oct(path.stat().st_mode & 0o777) for path in tmp_path.iterdir()} == {"0o644"}
