"""Clients whose connections together exceed the limit on open files."""

import sys

import pytest

from harness import Cohort, run_program

# 10 clients would need 10 x 22 sockets.
SCRIPT = """
import resource, sys
import fidelis

resource.setrlimit(resource.RLIMIT_NOFILE, (128, int(sys.argv[2])))
clients = [fidelis.connect(sys.argv[1], thread_count=1) for _ in range(10)]
expected = clients[0].read()["call_genotype"]
for client in clients * 2:
    assert (client.read()["call_genotype"] == expected).all()
    open(sys.argv[1]).close()
print(expected.shape[1])
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster(nodes_per_machine=3)
    path = Cohort(128, 20, "gt").write_batch(tmp_path_factory.mktemp("input"))
    cluster.ingest_batch("batch", "--samples-per-tile=2", path)
    return cluster


@pytest.mark.parametrize("hard_limit", [128, 1024])
def test_clients_share_the_descriptors_of_their_process(cluster, hard_limit):
    assert (
        run_program(sys.executable, "-c", SCRIPT, cluster.config_path, hard_limit).stdout == "128\n"
    )
