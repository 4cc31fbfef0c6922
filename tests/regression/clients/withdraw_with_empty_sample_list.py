"""API1: Python's data management methods match the CLI's, and an empty list is an error.

`client.withdraw([], ...)` is treated as a call without samples. With `keep_info=` it erases the
hidden INFO keys of every batch with a pending decision, and with `batch=` it erases the whole
batch. `fidelis withdraw -S EMPTY_FILE` refuses both, which is the control.
"""

from common import define_key, run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    header_lines = [define_key("INFO", "CSQ", 1, "String")]
    for name in ("a", "b"):
        records = ["chr1 100 . A G . . CSQ=missense GT 0/1 1/1"]
        path = write_vcf(directory / f"{name}.vcf", [f"{name}1", f"{name}2"], records, header_lines)
        cluster.ingest_batch(name, path)
    cluster.run_command("withdraw", "a1", "--yes")
    client = fidelis.connect(cluster.config_path, thread_count=2)
    empty_path = directory / "empty.txt"
    empty_path.write_text("")
    for options, flags in (
        ({"keep_info": "none"}, ["--keep-info", "none"]),
        ({"batch": "b"}, ["--batch", "b"]),
    ):
        if is_control:
            result = cluster.run_command("withdraw", "-S", empty_path, *flags, "--yes", check=False)
            print(flags, result.returncode, result.stderr.strip())
            continue
        try:
            print(options, client.withdraw([], confirm=True, **options))
        except fidelis.InvalidArgumentError as error:
            print(options, "refused:", error)
    cluster.run_command("withdraw", "--keep-info", "CSQ", "--yes", check=False)
    losses = []
    if "CSQ=missense" not in cluster.view_records("--batch", "a")[1]:
        losses.append('INFO/CSQ of batch "a"')
    if "b1" not in client.list_samples():
        losses.append('all of batch "b"')
    return bool(losses), f"an empty sample list erased {' and '.join(losses) or 'nothing'}"


if __name__ == "__main__":
    run_reproducer(check_promise)
