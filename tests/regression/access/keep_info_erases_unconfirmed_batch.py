"""WDR5: `withdraw --keep-info` erases INFO keys of a batch that was committed after it began.

docs/withdrawal.md: "The command shows what it would remove and asks for confirmation", and "A batch
that is committed after the command began is never affected".

`withdraw --keep-info none` waits at its prompt, which names only INFO/DP of batch "first".
Meanwhile batch "second", with the annotation INFO/CSQ, is committed, and one of its samples is
withdrawn. The confirmation must not erase CSQ. With --control, the prompt is answered before
"second" is ingested.
"""

import subprocess

from common import GENOTYPE_DEFINITION, require_condition, run_reproducer, start_cluster, write_vcf

HEADER = ["##contig=<ID=chr1,length=1000>", GENOTYPE_DEFINITION]
DEPTH = '##INFO=<ID=DP,Number=1,Type=Integer,Description="Depth">'
ANNOTATION = '##INFO=<ID=CSQ,Number=.,Type=String,Description="Annotation">'


def check_promise(directory, is_control):
    first = write_vcf(
        directory / "first.vcf",
        [*HEADER, DEPTH],
        ["A1", "A2"],
        ["chr1 10 . A C . . DP=9 GT 0/1 0/0"],
    )
    second = write_vcf(
        directory / "second.vcf",
        [*HEADER, ANNOTATION],
        ["B1", "B2"],
        ["chr1 10 . A C . . CSQ=missense GT 0/1 1/1"],
    )
    with start_cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("first", first)
        cluster.run_command("withdraw", "--yes", "A1")
        pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE, "bufsize": 0}
        with cluster.start_command("withdraw", "--keep-info", "none", **pipes) as command:
            prompt = b""
            while not prompt.endswith(b"[y/N] ") and (byte := command.stderr.read(1)):
                prompt += byte
            require_condition(b"batch first" in prompt, f"unexpected {prompt=}")
            if is_control:
                report = command.communicate(b"y\n", timeout=60)[1]
            cluster.ingest_batch("second", second)
            cluster.run_command("withdraw", "--yes", "B1")
            if not is_control:
                report = command.communicate(b"y\n", timeout=60)[1]
        print(f"{prompt=}\n{report=} exit_code={command.returncode}")
        decision = cluster.run_command("withdraw", "--yes", "--keep-info", "CSQ", "B1", check=False)
        print(f"--keep-info CSQ: exit_code={decision.returncode} {decision.stderr.strip()}")
        cluster.wait_for_chunks(60)
        info = cluster.view_records("--batch", "second")[1].split("\t")[7]
    if "CSQ=missense" in info:
        return []
    return [f'INFO/CSQ of the later batch "second" was erased without confirmation: {info=}']


run_reproducer(check_promise, 'batch "second" keeps INFO/CSQ')
