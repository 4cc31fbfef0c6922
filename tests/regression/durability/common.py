"""Shared set-up. Exit codes: 1 if the bug shows, 0 if the promise holds, 2 on any other failure."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from harness import run_program

IS_CONTROL = "--control" in sys.argv
# SystemExit unwinds the context managers, which stop the cluster.
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
sys.stdout.reconfigure(line_buffering=True)


def enter_mount_namespace():
    """Executes the script again in a private mount namespace, unless it is in one."""
    if os.environ.get("IS_IN_MOUNT_NAMESPACE"):
        return
    user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
    command = ["unshare", "--mount", "--propagation", "private", *user_options]
    if subprocess.run([*command, "true"], check=False).returncode != 0:
        print("the trigger was not reached: cannot create a mount namespace")
        sys.exit(2)
    os.environ["IS_IN_MOUNT_NAMESPACE"] = "1"
    os.execvp("unshare", [*command, sys.executable, *sys.argv])


@contextlib.contextmanager
def mount_directory(source, mount_point):
    run_program("mount", "--bind", source, mount_point)
    try:
        yield
    finally:
        run_program("umount", "--lazy", mount_point)


def try_command(cluster, *arguments, **options):
    """Runs a command that may fail, and prints its exit code and the end of its stderr."""
    result = cluster.run_command(*arguments, check=False, **options)
    command = " ".join(str(argument) for argument in arguments if not isinstance(argument, Path))
    print(f"fidelis {command[:100]}: exit_code={result.returncode} {result.stderr.strip()[-700:]}")
    return result


def list_chunk_files(cluster):
    return sorted(cluster.directory.glob("machines/*/chunks/*/*.chunk"))


def lose_and_recover_catalog(cluster, *options):
    """Returns the stderr of `admin recover-catalog`."""
    cluster.stop_cluster()
    for path in cluster.directory.glob("machines/*/etcd"):
        shutil.rmtree(path)
    cluster.start_cluster("--no-wait")
    return cluster.run_command("admin", "recover-catalog", "--timeout=120", *options).stderr


def run_reproducer(check_promise):
    """`check_promise(directory)` returns (is_violated, description)."""
    try:
        with tempfile.TemporaryDirectory() as name:
            is_violated, description = check_promise(Path(name).resolve())
    except Exception as error:
        traceback.print_exc()
        print(f"the trigger was not reached: {error!r:.300}")
        sys.exit(2)
    print(("BUG: " if is_violated else "OK: ") + description)
    sys.exit(int(is_violated))
