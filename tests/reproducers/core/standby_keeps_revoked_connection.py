"""SEC4: `user revoke` closes the key's connections on every reachable server before it returns, and
the key stays refused.

The revocation is announced only to voters and nodes. A healthy standby keeps the user's connection
open and answers on it until its next poll, up to 10 s later. --control connects to a voter instead.
"""

import contextlib
import sys
import tempfile
import time
import traceback
from pathlib import Path

from common import IS_CONTROL

from harness import Cluster, wait_until
from harness.rpc import fetch_response, open_connection
from harness.users import add_user, call_server

# The polls of a standby are 10 s apart, so one of them can hide the bug for one user only.
USER_COUNT = 2
METHOD = "GetMembershipRequest"


def check_promise(cluster):
    voters = cluster.get_status()["voter_machines"]
    machine = next(name for name in cluster.get_machine_names() if (name in voters) == IS_CONTROL)
    users = [add_user(cluster, f"user{index}", "reader") for index in range(USER_COUNT)]
    wait_until(lambda: call_server(cluster, "coordinator", users[-1] / "user", machine) == 0)
    durations = []
    for user in users:
        with open_connection(cluster, "coordinator", user / "user", machine) as connection:
            assert fetch_response(connection, METHOD)[0] == 0
            cluster.run_command("user", "revoke", user.name)
            revocation_time = time.monotonic()
            with contextlib.suppress(OSError):
                while (
                    fetch_response(connection, METHOD)[0] == 0
                    and time.monotonic() < revocation_time + 30
                ):
                    durations.append(time.monotonic() - revocation_time)
                    time.sleep(0.2)
    return bool(durations), (
        f"expected answer_count=0 after `user revoke`, actual answer_count={len(durations)} "
        f"max_seconds={max(durations, default=0):.1f} {machine=}"
    )


try:
    with tempfile.TemporaryDirectory() as name, Cluster(Path(name) / "cluster", 8) as cluster:
        has_fault, description = check_promise(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"could not run: {error!r:.300}")
    sys.exit(2)
print(("fault: " if has_fault else "no fault: ") + description)
sys.exit(int(has_fault))
