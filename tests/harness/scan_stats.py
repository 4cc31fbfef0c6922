"""Statistics of scans, for assertions about which chunks a cluster reads."""

import contextlib
from collections.abc import Iterator

from harness.cluster import Cluster

NO_FAILOVER_ENVIRONMENT = {"FIDELIS_DISABLE_FAILOVER": "1"}


@contextlib.contextmanager
def disable_failover(cluster: Cluster) -> Iterator[None]:
    """Within the context, the queries of `cluster` leave a source only after an error.

    Otherwise a stall of 250 ms rightly makes them read other chunks too.
    """
    environment = cluster.environment
    cluster.environment = environment | NO_FAILOVER_ENVIRONMENT
    try:
        yield
    finally:
        cluster.environment = environment
