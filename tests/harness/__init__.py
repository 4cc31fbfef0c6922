"""Drives real Fidelis processes for the tests, the benchmarks and the demo."""

from harness.cluster import Cluster
from harness.cohort import Cohort, read_bcftools_records, split_records
from harness.commands import (
    REPOSITORY_DIRECTORY,
    SHARED_INPUT_DIRECTORY,
    get_program_path,
    run_program,
    wait_until,
)

__all__ = [
    "REPOSITORY_DIRECTORY",
    "SHARED_INPUT_DIRECTORY",
    "Cluster",
    "Cohort",
    "get_program_path",
    "read_bcftools_records",
    "run_program",
    "split_records",
    "wait_until",
]
