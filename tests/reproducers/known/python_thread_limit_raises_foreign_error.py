"""PY8, MEM4: a call that cannot start a thread raises `OutOfMemoryError`, which is a
`FidelisError`.

`read`, `scan` and `count` run under `ulimit -u` of 1 to 6. It needs root, to use an unused user ID.
--control: limits from 101 on.
"""

import random
import subprocess
import sys

from common import IS_CONTROL, run_reproducer, write_vcf

PROGRAM = """
import fidelis
try:
    client = fidelis.connect()
    {}
except fidelis.FidelisError:
    pass
except Exception as error:
    print(repr(error))
"""


def check_promise(cluster, directory):
    cluster.run_command("ingest", "--batch", "a", write_vcf(directory / "a.vcf", ["A"], [100]))
    user_directory = directory / "user"
    cluster.run_command(
        "user", "add", "ann", "--role", "reader", "--output-directory", user_directory
    )
    for path in directory, user_directory, *user_directory.iterdir():
        path.chmod(0o755)
    environment = {
        "FIDELIS_CONFIG": str(user_directory / "client.toml"),
        "OPENBLAS_NUM_THREADS": "1",
    }
    errors = set()
    for statement in "client.read()", "list(client.scan())", "client.count()":
        for limit in range(1, 7):
            user_id = random.randrange(100000, 200000)
            command = [
                "prlimit",
                f"--nproc={limit + 100 * IS_CONTROL}",
                sys.executable,
                "-c",
                PROGRAM.format(statement),
            ]
            result = subprocess.run(
                command,
                user=user_id,
                group=user_id,
                env=environment,
                capture_output=True,
                text=True,
                timeout=60,
            )
            if result.stdout or result.returncode:
                errors.add(result.stdout.strip() or f"exit_code={result.returncode}")
    return bool(errors), f"errors that are no FidelisError: expected=[] actual={sorted(errors)}"


run_reproducer(check_promise)
