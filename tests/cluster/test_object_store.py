"""The object store's unit tests, on an S3 server."""

import base64
import hashlib
import itertools
import os
from pathlib import Path

import pytest
from support.backups import SMALL_CLUSTER, execute_sql, query_rows
from support.cluster import REPOSITORY, run_program
from support.object_storage import BUCKET, CREDENTIALS, make_s3_variables, run_faulty_proxy, run_s3_server, send_request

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


@pytest.mark.parametrize("status_code", [400, 412, 501])
def test_update_works_on_a_server_that_refuses_conditions(s3_port, status_code):
    def refuse_condition(request, _body):
        return status_code if "If-Match" in request.headers or "If-None-Match" in request.headers else None

    with run_faulty_proxy(s3_port, itertools.repeat(refuse_condition)) as port:
        result = run_store_tests(port, "*UpdatesAnObject")
    assert "PASSED  ] 1 test" in result.stdout, result.stdout + result.stderr


def test_update_is_repeated_after_a_lost_response(s3_port):
    upload_faults = itertools.cycle(["truncate", None])

    def lose_upload_response(request, _body):
        return next(upload_faults) if request.command == "PUT" else None

    with run_faulty_proxy(s3_port, itertools.repeat(lose_upload_response)) as port:
        result = run_store_tests(port, "*UpdatesAnObject")
    assert "PASSED  ] 1 test" in result.stdout, result.stdout + result.stderr


def test_late_uploads_of_a_head_do_not_set_a_backup_back(s3_port, create_cluster, monkeypatch):
    """The store applies them after `backup stop`, as it may after their senders have got a timeout."""
    uploads = []

    def record_head_upload(request, body):
        if request.command == "PUT" and "/heads/" in request.path:
            uploads.append((request.path, body, request.headers))

    url = f"s3://{BUCKET}/archive"
    with run_faulty_proxy(s3_port, itertools.repeat(record_head_upload)) as port:
        for name, value in make_s3_variables(port).items():
            monkeypatch.setenv(name, value)
        cluster = create_cluster(*SMALL_CLUSTER)
        execute_sql(cluster, "CREATE TABLE items (k int PRIMARY KEY); INSERT INTO items VALUES (1)")
        cluster.run_command("backup start", "--to", url)
        early_uploads = list(uploads)
        assert early_uploads
        execute_sql(cluster, "INSERT INTO items VALUES (2)")
        cluster.run_command("backup stop")
        for upload in early_uploads:
            assert send_request(s3_port, "PUT", *upload)[0].status in (200, 404, 412)
        cluster.run_command("restore", "--from", url, "--table=items", "--as=restored")
        assert query_rows(cluster, "SELECT k FROM restored ORDER BY k") == [(1,), (2,)]


def test_update_is_not_uploaded_again_once_it_is_applied(s3_port):
    """With encryption by KMS each upload gets a new entity tag, so such repetitions might never end."""
    conditions_by_body = {}

    def lose_first_response(request, body):
        if request.command != "PUT":
            return None
        conditions = conditions_by_body.setdefault(body, [])
        conditions.append(request.headers["If-Match"])
        return "truncate" if len(conditions) == 1 else None

    with run_faulty_proxy(s3_port, itertools.repeat(lose_first_response)) as port:
        result = run_store_tests(port, "*UpdatesAnObject")
    assert "PASSED  ] 1 test" in result.stdout, result.stdout + result.stderr
    assert [len(set(conditions)) for conditions in conditions_by_body.values()] == [1, 1, 1]


def test_update_keeps_its_condition_after_a_conflict(s3_port):
    conditions = []

    def refuse_first_upload(request, _body):
        if request.command != "PUT":
            return None
        conditions.append(request.headers["If-Match"] or request.headers["If-None-Match"])
        request.error_message_format = "<Error><Code>OperationAborted</Code></Error>"
        return 409 if len(conditions) == 1 else None

    with run_faulty_proxy(s3_port, itertools.repeat(refuse_first_upload)) as port:
        result = run_store_tests(port, "*UpdatesAnObject")
    assert "PASSED  ] 1 test" in result.stdout, result.stdout + result.stderr
    assert all(conditions)
