"""The object store's unit tests, on an S3 server."""

import base64
import hashlib
import itertools
import os
from pathlib import Path

import pytest
from support.cluster import REPOSITORY, run_program
from support.object_storage import BUCKET, CREDENTIALS, make_s3_variables, run_faulty_proxy, run_s3_server

BUILD_DIRECTORY = Path(os.environ.get("SIDEDB_BUILD_DIRECTORY", REPOSITORY / "build/release"))


@pytest.fixture(scope="module")
def s3_port(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3")) as port:
        yield port


def run_store_tests(port, pattern, **variables):
    environment = {
        **os.environ,
        **make_s3_variables(port),
        "SIDEDB_TEST_STORE_URL": f"s3://{BUCKET}/prefix",
        **variables,
    }
    return run_program(
        BUILD_DIRECTORY / "bin/object_store_test", f"--gtest_filter={pattern}", env=environment, check=False
    )


def test_s3_keeps_the_contract(s3_port):
    result = run_store_tests(s3_port, "*")
    assert result.returncode == 0, result.stdout + result.stderr


def test_requests_are_repeated_after_server_errors_and_truncated_responses(s3_port):
    with run_faulty_proxy(s3_port, itertools.cycle([503, "truncate", None, 429, None])) as port:
        result = run_store_tests(port, "*Ranges*:*Recursively")
    assert "PASSED  ] 2 tests" in result.stdout, result.stdout + result.stderr


def test_a_failing_server_is_reported_as_unavailable(s3_port):
    with run_faulty_proxy(s3_port, itertools.repeat(500)) as port:
        assert "/name: HTTP status 500 (SD" in run_store_tests(port, "*PutsAnObject").stdout


@pytest.mark.parametrize("variable", CREDENTIALS)
def test_wrong_credentials_are_refused_and_not_shown(s3_port, variable):
    output = run_store_tests(s3_port, "*PutsAnObject", **{variable: "wrong-value"}).stdout
    assert "HTTP status 403" in output and "(42501)" in output
    assert not any(value in output for value in ["wrong-value", *CREDENTIALS.values()])


def test_uploads_have_the_digest_that_object_lock_requires(s3_port):
    digests = []

    def record_digest(request, body):
        digests.append((request.headers["Content-MD5"], base64.b64encode(hashlib.md5(body).digest()).decode()))

    with run_faulty_proxy(s3_port, itertools.repeat(record_digest)) as port:
        assert run_store_tests(port, "*PutsAnObject").returncode == 0
    assert digests[0][0] == digests[0][1]
