"""A dataset reports a memory limit that is too low as a withdrawal (API5, API7).

`open_dataset()` accepts the limit, and each chunk then raises ConflictError, which says that
selected data has been withdrawn. The control has a sufficient limit.
"""

from common import run_reproducer

import fidelis
from harness import Cohort

SAMPLE_COUNT = 200_000


def check_promise(cluster, directory, is_control):
    cohort = Cohort(samples_per_batch=SAMPLE_COUNT, site_count=20, profile="gt")
    cluster.ingest_batch("a", "--threads=2", cohort.write_batch(directory, index=False))
    client = fidelis.connect(cluster.config_path, thread_count=2)
    limit_bytes = (1024 if is_control else 80) << 20
    try:
        dataset = client.open_dataset(memory_limit_bytes=limit_bytes)
        shape = dataset.call_genotype.compute(scheduler="synchronous").shape
    except fidelis.InvalidArgumentError as error:
        return "withdrawn" in str(error), repr(error)
    except fidelis.ConflictError as error:
        return True, f"without any withdrawal: {error!r}"
    return False, f"the dataset has {shape=}"


run_reproducer(check_promise)
