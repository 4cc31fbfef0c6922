"""WDR10, WDR5, MEM6: once the batch names total 64 KiB, `freeze create` always exits with 1.

A batch name may have 200 bytes, and no document limits the number of batches. The response of
`freeze create` lists all batch names, and that of `withdraw` those of the affected batches. A
response over 64 KiB is replaced by an error. The freeze then exists although the command has
failed, and the withdrawal has no effect although its message says that it "has succeeded". The
script ingests 330 batches with names of 200 bytes; 1,600 with names of 40 bytes do the same.
--control uses names of 100 bytes.
"""

from common import IS_CONTROL, get_error, get_option, log_message, run_reproducer, write_vcf


def check_promise(cluster, directory):
    sample_names = []
    for index in range(get_option("batches", 330)):
        # A contig of its own spares each ingest the comparison with all earlier batches.
        path = write_vcf(
            directory / "batch.vcf",
            [f"kept{index}", f"withdrawn{index}"],
            [f"contig{index} 100 . A C . PASS . GT 0/1 1/1"],
            [f"##contig=<ID=contig{index},length=1000>"],
        )
        name_length = 100 if IS_CONTROL else get_option("name-length", 200)
        cluster.ingest_batch(f"batch-{index}-".ljust(name_length, "x"), path)
        sample_names.append(f"withdrawn{index}")
    freeze = cluster.run_command("freeze", "create", "release", check=False)
    log_message(f"freeze create: exit_code={freeze.returncode} {get_error(freeze)}")
    is_listed = cluster.run_command("freeze", "list").stdout.count("release\t") == 1
    withdrawal = cluster.run_command("withdraw", "--yes", *sample_names, check=False)
    log_message(f"withdraw: exit_code={withdrawal.returncode} {get_error(withdrawal)[:200]}")
    remaining_count = cluster.run_command("samples").stdout.count("withdrawn")
    return bool(freeze.returncode or withdrawal.returncode or remaining_count), (
        f"freeze create has exit_code={freeze.returncode} and is_listed={is_listed}; withdraw has "
        f"exit_code={withdrawal.returncode} and remaining_sample_count={remaining_count}"
    )


run_reproducer(check_promise)
