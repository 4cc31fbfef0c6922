"""SEC4, SEC6: a user can scan until it is revoked, and no other user receives its private key.

`user add` refuses an --output-directory that has a client.toml. Once that file is deleted, it
adopts the former user's key. Both users then have one key, and revoking either revokes the other.
In the control the second user has another directory.
"""

import shutil
import sys
import tempfile
import traceback
from pathlib import Path

from harness import Cluster


def check_promise(directory):
    with Cluster(directory / "cluster") as cluster:
        output_directory = directory / "output"
        cluster.run_command(
            "user", "add", "alice", "--role=admin", "--output-directory", output_directory
        )
        shutil.copytree(output_directory, directory / "alice")
        (output_directory / "client.toml").unlink()
        if "--control" in sys.argv:
            output_directory = directory / "bob"
        arguments = ("user", "add", "bob", "--role=reader", "--output-directory", output_directory)
        if cluster.run_command(*arguments, check=False).returncode != 0:
            return False, "the second user was refused"
        keys = {
            (path / "user.key").read_bytes() for path in (directory / "alice", output_directory)
        }

        def can_list_batches():
            config_option = f"--config={directory / 'alice/client.toml'}"
            return cluster.run_command("batches", config_option, check=False).returncode == 0

        had_access = can_list_batches()
        cluster.run_command("user", "revoke", "bob")
        has_access = can_list_batches()
        print(cluster.run_command("user", "list").stdout)
    return len(keys) == 1 or not has_access, (
        f"key_count={len(keys)}; around the revocation of bob, alice {had_access=} {has_access=}"
    )


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as name:
            is_violated, description = check_promise(Path(name))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(("BUG: " if is_violated else "OK: ") + description)
    sys.exit(int(is_violated))
