"""`sidedb load` of s3:// URLs."""

import hashlib
import hmac
import itertools
import time
import urllib.parse

import pytest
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


@pytest.fixture
def table(cluster, s3_port, tmp_path, monkeypatch):
    set_endpoint(monkeypatch, s3_port)
    with cluster.connect_primary() as primary:
        primary.execute(f"CREATE TABLE {tmp_path.name} (id int PRIMARY KEY, note text)")
    return tmp_path.name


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
def test_a_prefix_is_read_like_a_directory(cluster, s3_port, table, tmp_path, suffix):
    write_parquet(tmp_path / "a.parquet", "SELECT 2 AS id")
    put_object(s3_port, f"{table}/note=a%2Fb c/part.csv", b"id\n1\n")
    put_object(s3_port, f"{table}/note=d/part.parquet", (tmp_path / "a.parquet").read_bytes())
    put_object(s3_port, f"{table}/note=e/part.csv", b"")
    put_object(s3_port, f"{table}/_temporary/0/part.csv", b"id\n3\n")
    put_object(s3_port, f"{table}-other/part.csv", b"id\n4\n")
    run_load(cluster, "--table", table, f"s3://{BUCKET}/{table}{suffix}")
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


def test_refusals_name_their_cause(cluster, s3_port, table, monkeypatch):
    put_object(s3_port, "delta/_delta_log/0.json", b"{}")
    url = put_object(s3_port, "delta/data/a.csv", b"id\n1\n")
    for pattern in ["delta", "delta/data/*", "delta/data/a.csv"]:
        assert "Delta Lake" in run_failing_load(cluster, "--table", table, f"s3://{BUCKET}/{pattern}")
    for pattern in ["missing", "missing/*.csv", "delta/*/missing"]:
        assert "no object matches" in run_failing_load(cluster, "--table", table, f"s3://{BUCKET}/{pattern}")
    assert "--on-workers" in run_failing_load(cluster, "--table", table, "--on-workers", url)
    assert run_load(cluster, "--table", table, "--current-table-files", url)["rows"] == 1
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong-value")
    assert "HTTP status 403" in run_failing_load(cluster, "--table", table, url)
