"""A cluster with the etcd 3.4.16 that $FIDELIS_OLD_ETCD names."""

import os
import random

import pytest

from harness.vcf_text import write_vcf

PROGRAM_PATH = os.environ.get("FIDELIS_OLD_ETCD")


@pytest.mark.skipif(not PROGRAM_PATH, reason="FIDELIS_OLD_ETCD is not set")
def test_large_catalog_loads_after_restart(directory, start_cluster):
    """Regression test for H142. That version's gateway refuses a response of over 4 MiB, so no
    coordinator loads a larger catalog."""
    cluster = start_cluster(coordinator_options={"etcd.program": PROGRAM_PATH})
    generator = random.Random(1)
    for index in range(4):
        names = [f"{generator.getrandbits(512):x}" for _ in range(20_000)]
        records = ["chr1 100 . A G . . . GT" + " 0/1" * len(names)]
        cluster.ingest_batch(f"b{index}", write_vcf(directory / "a.vcf", names, records))
    expected = cluster.run_command("count").stdout
    cluster.stop_cluster()
    cluster.start_cluster()
    assert cluster.run_command("count").stdout == expected
