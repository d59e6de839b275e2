import contextlib

import pytest
from support.cluster import run_cluster
from support.postgres import run_postgres


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A default cluster that the tests of one module share, so they must leave its nodes running."""
    with run_cluster(tmp_path_factory.mktemp("cluster")) as started_cluster:
        yield started_cluster


@pytest.fixture
def administrator(cluster):
    with cluster.connect_primary() as connection:
        yield connection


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
