"""API1, ANS4: Python's methods match the CLI's, and an empty value is an error.

1. export() overwrites its own `samples_file`, which `view -o` refuses.
2. list_samples(freeze="") returns the samples of all batches; `samples --freeze ""` refuses.
3. withdraw(keep_info="") erases all hidden INFO keys; `withdraw --keep-info ""` refuses.

The control makes the same requests with the CLI.
"""

from common import define_key, run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    keys = [define_key("INFO", "CSQ", 1, "String")]
    records = ["chr1 100 . A G . . CSQ=missense GT 0/1 1/1"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["S1", "S2"], records, keys))
    client = fidelis.connect(cluster.config_path, thread_count=2)
    path = directory / "cases.txt"
    path.write_text("S1\n")
    requests = {
        "export() over its samples_file": (
            lambda: client.export(path, samples_file=path),
            ["view", "-S", path, "-o", path],
        ),
        'list_samples(freeze="")': (
            lambda: client.list_samples(freeze=""),
            ["samples", "--freeze", ""],
        ),
        'withdraw(keep_info="")': (
            lambda: client.withdraw(["S2"], keep_info="", confirm=True),
            ["withdraw", "S2", "--keep-info", "", "--yes"],
        ),
    }
    accepted_names = []
    for name, (call_method, arguments) in requests.items():
        try:
            print(name, cluster.run_command(*arguments) if is_control else call_method())
            accepted_names.append(name)
        except (RuntimeError, fidelis.InvalidArgumentError) as error:
            print(name, "refused:", error)
    return bool(accepted_names), f"accepted: {', '.join(accepted_names) or 'none'}"


if __name__ == "__main__":
    run_reproducer(check_promise)
