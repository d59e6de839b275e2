import contextlib
import shutil

import pytest
from support.cluster import Cluster
from support.postgres import run_postgres


@contextlib.contextmanager
def run_cluster(directory, *options, settings=()):
    """Yields a started Cluster, and afterwards fails if a node broke an invariant. Only the logs are kept."""
    cluster = Cluster(directory)
    try:
        cluster.start(*options, settings=settings)
        yield cluster
    finally:
        cluster.stop()
        for path in (cluster.directory / "data", cluster.import_directory):
            shutil.rmtree(path, ignore_errors=True)
    assert not cluster.list_failed_checks()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A default cluster that the tests of one module share, so they must leave its nodes running."""
    with run_cluster(tmp_path_factory.mktemp("cluster")) as started_cluster:
        yield started_cluster


@pytest.fixture
def create_cluster(tmp_path_factory):
    """create_cluster("--page-servers=4", settings=["loader.memory_bytes=1048576"]) starts a cluster for one test."""
    with contextlib.ExitStack() as stack:
        yield lambda *options, settings=(): stack.enter_context(
            run_cluster(tmp_path_factory.mktemp("cluster"), *options, settings=settings)
        )


@pytest.fixture(scope="module")
def postgres():
    with run_postgres() as server:
        yield server
