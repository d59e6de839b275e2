import contextlib

import pytest

from faults.checker.check import check_history
from faults.history import HistoryWriter, read_history
from faults.recorder.recorder import Recorder
from faults.recorder.workload import Workload


@pytest.fixture
def check_clients(tmp_path):
    """`with check_clients(cluster) as recorder` runs the recorder's clients meanwhile, and then checks their history.

    The cluster must be able to serve every shard when the block ends.
    """

    @contextlib.contextmanager
    def run_clients(cluster):
        with open(tmp_path / "history.jsonl", "w") as file:
            recorder = Recorder(Workload(HistoryWriter(file)), cluster, tmp_path, seed=1)
            recorder.create_tables()
            with recorder.run_clients():
                recorder.wait_for_commits(200)
                yield recorder
                recorder.wait_for_commits(200)
            recorder.record_final_state()
        assert check_history(read_history(file.name))[:5] == []

    return run_clients
