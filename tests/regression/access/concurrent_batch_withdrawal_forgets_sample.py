"""WDR8: a sample's withdrawal succeeds without a record when `withdraw --batch` overlaps it.

docs/withdrawal.md: `ingest` needs --allow-reused-names when "a sample has the name of a withdrawn
sample, even if that one's batch was withdrawn later".

One command withdraws a sample from each of 30 batches. Meanwhile another withdraws the last batch.
In either order of the two, the sample's name is protected or its withdrawal is refused as unknown.
Instead both exit with 0, and a new ingest of that batch restores the sample. With --control, the
batch is withdrawn after the first command has returned.
"""

import subprocess

from common import GENOTYPE_DEFINITION, require_condition, run_reproducer, start_cluster, write_vcf

import fidelis

HEADER = ["##contig=<ID=chr1,length=1000>", GENOTYPE_DEFINITION]
BATCH_COUNT = 30


def check_promise(directory, is_control):
    with start_cluster(directory / "cluster") as cluster:
        client = fidelis.connect(cluster.config_path)
        names = [f"W{index}" for index in range(BATCH_COUNT)]
        for name in names:
            batch, records = f"batch-{name}", ["chr1 10 . A C . . . GT 1/1 0/1"]
            path = write_vcf(directory / "input.vcf", HEADER, [name, f"other-{name}"], records)
            client.ingest(batch, path)
        pipes = {"stderr": subprocess.PIPE, "text": True}
        with cluster.start_command("withdraw", "--yes", *names, **pipes) as command:
            while command.poll() is None and not client.list_batches()[0].withdrawn_sample_count:
                pass
            if is_control:
                command.wait(60)
            require_condition(is_control or command.poll() is None, "the commands did not overlap")
            client.withdraw(batch=batch, confirm=True)
            report = command.communicate(timeout=60)[1]
        print(f"withdraw: exit_code={command.returncode} {report[:40]}")
        ingest = cluster.run_command("ingest", "--batch", batch, path, check=False)
        print(f"ingest: exit_code={ingest.returncode} {ingest.stderr.strip()}")
        if command.returncode == 0 and names[-1] in client.list_samples():
            return [
                f"{names[-1]} was withdrawn with exit code 0, and returned without "
                "--allow-reused-names"
            ]
    return []


run_reproducer(check_promise, "an acknowledged withdrawal protects the sample's name")
