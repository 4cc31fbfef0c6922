"""WDR6 (S7, S37, S42): each header line that has a withdrawn name as a token is hidden, in every
batch.

--case=comma (default): sample `Doe,Jane` is withdrawn, and then her batch; another batch has
`##source=caller Doe,Jane.bam`. The line is hidden, and returns when the coordinators restart.
--case=long: the same with a name of 129 bytes. --case=identifier: sample alice is withdrawn;
another batch defines `##FILTER=<ID=<a,alice>,...>`. --case=number: sample 4711 is withdrawn;
another batch has `merge 4711.vcf.gz`. This one holds. --control: the same steps with the name
NA4711.
"""

import sys

from common import IS_CONTROL, log_step, run_reproducer, write_vcf

CASE = next((argument[7:] for argument in sys.argv if argument.startswith("--case=")), "comma")
NAME, LINE_FORMAT = {
    "number": ("4711", "##bcftools_mergeCommand=merge {}.vcf.gz 4712.vcf.gz"),
    "identifier": ("alice", '##FILTER=<ID=<a,{}>,Description="Failed">'),
    "comma": ("Doe,Jane", "##source=caller {}.bam"),
    "long": ("N" * 129, "##source=caller {}.bam"),
}[CASE]


def check_promise(cluster, directory):
    name, line_format = NAME, LINE_FORMAT
    if IS_CONTROL:
        name, line_format = "NA4711", line_format.replace("<a,{}>,", 'a,Source="{}",')
    cluster.run_command(
        "ingest", "--batch", "a", write_vcf(directory / "a.vcf", [name, "other"], [100])
    )
    path = write_vcf(directory / "b.vcf", ["child"], [100], [line_format.format(name)])
    cluster.run_command("ingest", "--batch", "b", path)

    def list_naming_lines():
        return [
            line for line in cluster.run_command("view", "-h").stdout.splitlines() if name in line
        ]

    list_path = directory / "names.txt"
    list_path.write_text(f"{name}\n")
    cluster.run_command("withdraw", "--yes", "-S", list_path)
    log_step(f"after the sample's withdrawal: {list_naming_lines()}")
    if CASE in ("comma", "long"):
        cluster.run_command("withdraw", "--yes", "--batch", "a")
        log_step(f"after the batch's withdrawal: {list_naming_lines()}")
        cluster.stop_machines()
        cluster.start_machines()
    cluster.run_command("wait", "--timeout", 60)
    lines = list_naming_lines()
    return bool(lines), f"header lines with {name!r}: expected=[] actual={lines}"


run_reproducer(check_promise)
