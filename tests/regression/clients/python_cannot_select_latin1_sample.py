"""API1, API7: Python's methods match the CLI's, and each error is a FidelisError.

Ingest accepts a Latin-1 sample name, and the CLI selects it. Passing the result of list_samples()
to read() or withdraw() raises TypeError, and calls() raises pyarrow's ArrowInvalid.
The control encodes the name as UTF-8.
"""

import os

from common import run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    name = "\N{LATIN SMALL LETTER E WITH ACUTE}chantillon-1".encode(
        "utf-8" if is_control else "latin-1"
    )
    path = write_vcf(directory / "a.vcf", ["NAME", "S2"], ["chr1 100 . A G . . . GT 0/1 0/1"])
    path.write_bytes(path.read_bytes().replace(b"NAME", name))
    if cluster.run_command("ingest", "--batch=a", path, check=False, text=False).returncode != 0:
        return False, "the ingest was refused"
    cluster.run_command("view", "-s", os.fsdecode(name), text=False)
    client = fidelis.connect(cluster.config_path, thread_count=2)
    failures = []
    for method, function, allowed_errors in (
        ("read", lambda: client.read(samples=client.list_samples()), ()),
        ("withdraw", lambda: client.withdraw(client.list_samples()[:1], confirm=False), ()),
        ("calls", lambda: client.calls().read_all(), fidelis.FidelisError),
    ):
        try:
            function()
        except allowed_errors:
            pass
        except Exception as error:
            failures.append(f"{method}() raised {type(error).__name__}")
    return bool(failures), ", ".join(failures) or "no unexpected error"


if __name__ == "__main__":
    run_reproducer(check_promise)
