"""`sidedb load` of s3:// URLs."""

import gzip
import hashlib
import hmac
import itertools
import time
import urllib.parse

import pytest
from support.cluster import run_cluster
from support.loading import read_rows, run_failing_load, run_load
from support.object_storage import BUCKET, CREDENTIALS, make_s3_variables, run_faulty_proxy, run_s3_server, send_request
from support.parquet import write_parquet


@pytest.fixture(scope="module")
def s3_port(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3")) as port:
        yield port


def set_endpoint(monkeypatch, port):
    for name, value in make_s3_variables(port).items():
        monkeypatch.setenv(name, value)


class LoaderFaults:
    """The faults of the proxy between the loaders and the S3 server. A test replaces `faults`."""

    def __init__(self):
        self.faults = iter([])

    def __next__(self):
        return next(self.faults, None)


@pytest.fixture(scope="module")
def loader_faults():
    return LoaderFaults()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, s3_port, loader_faults):
    with run_faulty_proxy(s3_port, loader_faults) as port, pytest.MonkeyPatch.context() as monkeypatch:
        set_endpoint(monkeypatch, port)
        with run_cluster(tmp_path_factory.mktemp("cluster")) as started_cluster:
            yield started_cluster


@pytest.fixture
def table(cluster, s3_port, loader_faults, tmp_path, monkeypatch):
    set_endpoint(monkeypatch, s3_port)
    loader_faults.faults = iter([])
    with cluster.connect_primary() as primary:
        primary.execute(f"CREATE TABLE {tmp_path.name} (id int PRIMARY KEY, note text)")
    return tmp_path.name


with_both_readers = pytest.mark.parametrize("reader_options", [[], ["--on-workers"]], ids=["command", "loaders"])


def put_object(port, key, contents):
    """Signs the request with AWS Signature Version 4, and returns the object's URL."""
    path = f"/{BUCKET}/{urllib.parse.quote(key)}"
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    body_hash = hashlib.sha256(contents).hexdigest()
    headers = {"host": f"127.0.0.1:{port}", "x-amz-content-sha256": body_hash, "x-amz-date": timestamp}
    header_names = ";".join(headers)
    request = "\n".join(["PUT", path, "", *map(":".join, headers.items()), "", header_names, body_hash])
    signed_text = "\n".join(["AWS4-HMAC-SHA256", timestamp, scope, hashlib.sha256(request.encode()).hexdigest()])
    access_key, secret_key = CREDENTIALS.values()
    signature = f"AWS4{secret_key}".encode()
    for text in [*scope.split("/"), signed_text]:
        signature = hmac.digest(signature, text.encode(), "sha256")
    headers["authorization"] = (
        f"AWS4-HMAC-SHA256 Credential={access_key}/{scope}, SignedHeaders={header_names}, Signature={signature.hex()}"
    )
    response, body = send_request(port, "PUT", path, contents, headers)
    assert response.status == 200, body
    return f"s3://{BUCKET}/{key}"


@pytest.mark.parametrize("suffix", ["", "/", "/note=*/part*", "/note=*"])
@with_both_readers
def test_a_prefix_is_read_like_a_directory(cluster, s3_port, table, tmp_path, suffix, reader_options):
    write_parquet(tmp_path / "a.parquet", "SELECT 2 AS id")
    put_object(s3_port, f"{table}/note=a%2Fb c/part.csv", b"id\n1\n")
    put_object(s3_port, f"{table}/note=d/part.parquet", (tmp_path / "a.parquet").read_bytes())
    put_object(s3_port, f"{table}/note=e/part.csv", b"")
    put_object(s3_port, f"{table}/_temporary/0/part.csv", b"id\n3\n")
    put_object(s3_port, f"{table}-other/part.csv", b"id\n4\n")
    run_load(cluster, "--table", table, *reader_options, f"s3://{BUCKET}/{table}{suffix}")
    with cluster.connect_primary() as primary:
        assert read_rows(primary, table) == [(1, "a/b c"), (2, "d")]


def test_the_ranges_of_an_object_are_repeated_after_faults(cluster, s3_port, table, monkeypatch):
    rows = [(i, f"{i:0500}") for i in range(80_000)]
    url = put_object(s3_port, "large.csv", ("id,note\n" + "".join(f"{i},{note}\n" for i, note in rows)).encode())
    faults = itertools.chain([503, None, "truncate", 429], itertools.repeat(None))
    with run_faulty_proxy(s3_port, faults) as port:
        set_endpoint(monkeypatch, port)
        run_load(cluster, "--table", table, url)
    with cluster.connect_scan() as scan:
        assert read_rows(scan, table) == rows


def test_an_object_that_changes_after_the_listing_fails_the_load(cluster, s3_port, table, monkeypatch):
    url = put_object(s3_port, "changing.csv", b"id\n1\n")

    def replace_after_first_request():
        yield None
        put_object(s3_port, "changing.csv", b"id\n2\n")
        yield from itertools.repeat(None)

    with run_faulty_proxy(s3_port, replace_after_first_request()) as port:
        set_endpoint(monkeypatch, port)
        assert "the object has changed" in run_failing_load(cluster, "--table", table, url)


def put_large_object(port, directory, file_name, note_seed=0):
    """Returns the URL and the rows. The object has several splits, or blocks of a loader's cache."""
    rows = [(i, hashlib.sha512(f"{i + note_seed}".encode()).hexdigest() + "\n") for i in range(150_000)]
    text = ("id,note\n" + "".join(f'{i},"{note}"\n' for i, note in rows)).encode()
    contents = gzip.compress(text, 1) if file_name.endswith(".gz") else text
    if file_name.endswith(".parquet"):
        (directory / "rows.csv").write_bytes(text)
        write_parquet(directory / file_name, f"FROM '{directory}/rows.csv'")
        contents = (directory / file_name).read_bytes()
    return put_object(port, f"{directory.name}/{file_name}", contents), rows


@pytest.mark.parametrize("file_name", ["rows.csv", "rows.csv.gz", "rows.parquet"])
def test_loaders_read_objects_through_faults(cluster, s3_port, loader_faults, table, tmp_path, file_name):
    url, rows = put_large_object(s3_port, tmp_path, file_name)
    loader_faults.faults = iter([503, None, "truncate", 429])
    arguments = ["--table", table, "--label", table, url]
    assert run_load(cluster, "--on-workers", *arguments)["state"] == "published"
    assert list(loader_faults.faults) == []
    with cluster.connect_scan() as scan:
        assert read_rows(scan, table) == rows
    for reader_options in [[], ["--on-workers"]]:
        assert run_load(cluster, *reader_options, *arguments)["state"] == "already_published"


@pytest.mark.parametrize("file_name", ["rows.csv", "rows.parquet"])
def test_an_object_that_changes_while_loaders_read_it_fails_the_load(
    cluster, s3_port, loader_faults, table, tmp_path, file_name
):
    url, _ = put_large_object(s3_port, tmp_path, file_name)

    def replace_at_second_request(request_index):
        if request_index == 1:
            put_large_object(s3_port, tmp_path, file_name, note_seed=1)

    loader_faults.faults = map(replace_at_second_request, itertools.count())
    assert "the object has changed" in run_failing_load(cluster, "--table", table, "--on-workers", url)
    with cluster.connect_primary() as primary:
        assert read_rows(primary, table) == []


def test_a_refusal_of_the_loaders_credentials_fails_the_load(cluster, s3_port, loader_faults, table):
    url = put_object(s3_port, "refused.csv", b"id\n1\n")
    loader_faults.faults = itertools.repeat(403)
    assert "HTTP status 403" in run_failing_load(cluster, "--table", table, "--on-workers", url)


def test_refusals_name_their_cause(cluster, s3_port, table, monkeypatch):
    put_object(s3_port, "delta/_delta_log/0.json", b"{}")
    url = put_object(s3_port, "delta/data/a.csv", b"id\n1\n")
    for pattern in ["delta", "delta/data/*", "delta/data/a.csv"]:
        assert "Delta Lake" in run_failing_load(cluster, "--table", table, f"s3://{BUCKET}/{pattern}")
    for pattern in ["missing", "missing/*.csv", "delta/*/missing"]:
        assert "no object matches" in run_failing_load(cluster, "--table", table, f"s3://{BUCKET}/{pattern}")
    assert run_load(cluster, "--table", table, "--current-table-files", url)["rows"] == 1
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong-value")
    assert "HTTP status 403" in run_failing_load(cluster, "--table", table, url)


@pytest.mark.parametrize("suffix", ["", "part.csv"])
@with_both_readers
def test_a_labelled_extract_keeps_the_commits_after_its_upload(cluster, s3_port, table, suffix, reader_options):
    with cluster.connect_primary() as primary:
        primary.execute(f"INSERT INTO {table} VALUES (1, 'earlier')")
        put_object(s3_port, f"{table}/part.csv", b"id,note\n1,loaded\n2,loaded\n")
        time.sleep(1.1)  # the margin that a load adds to a modification time
        primary.execute(f"INSERT INTO {table} VALUES (2, 'later')")
        url = f"s3://{BUCKET}/{table}/{suffix}"
        run_load(cluster, "--table", table, "--on-conflict=keep-newer", "--label", table, *reader_options, url)
        assert read_rows(primary, table) == [(1, "loaded"), (2, "later")]
