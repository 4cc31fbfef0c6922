"""ING3, OPS11: the merge of two histories admits batches that an ingest refuses, without a warning.

1. The catalog forks as docs/catalog-protocol.md describes under invariant 3, and each history
   acknowledges one batch.
2. The batches differ in the Type of FORMAT/DS and INFO/SC, in the spelling of a contig, and in a
   REF.
3. `recover-catalog` exits with 0 and no warning. Queries of both batches then fail or are wrong.
--control gives both batches the same Types, spelling and REF.
"""

import shutil

from common import IS_CONTROL, get_error, run_reproducer, start_machines, try_command, write_vcf

import fidelis
from harness import wait_until


def write_batch(directory, name, value_type, contig, records):
    header_lines = [
        f"##contig=<ID={contig},length=1000000>",
        f'##FORMAT=<ID=DS,Number=1,Type={value_type},Description="Dosage">',
        f'##INFO=<ID=SC,Number=1,Type={value_type},Description="Score">',
    ]
    return write_vcf(directory / f"{name}.vcf", [f"{name}_0", f"{name}_1"], records, header_lines)


def fork_history(cluster, directory, first_path, second_path):
    machines = cluster.get_machine_names()
    cluster.run_command("admin", "pause-maintenance")
    cluster.kill_machines(machines[3:4])
    shutil.copytree(cluster.get_machine_directory(machines[3]), directory / "old")
    cluster.start_cluster()
    cluster.kill_machines(machines[:3])
    cluster.ingest_batch("first", "--unlisted=reference", first_path)
    cluster.kill_machines(machines[4:])
    cluster.wipe_machines(machines[3:4])
    shutil.move(directory / "old", cluster.get_machine_directory(machines[3]))
    start_machines(cluster, machines[:4])
    cluster.ingest_batch("second", "--unlisted=reference", second_path)
    cluster.start_cluster("--no-wait")
    wait_until(lambda: "recover-catalog" in cluster.run_command("samples", check=False).stderr)


def check_promise(cluster, directory):
    first_records = [
        "chr1 100 . A G . . SC=0.75 GT:DS 0/1:0.75 1/1:1.75",
        "chr1 300 . A G . . . GT:DS 0/1:0.75 1/1:1.75",
        "chr1 400 . A G . . . GT 1/1 1/1",
        "chr2 100 . A G . . . GT 1/1 1/1",
    ]
    value_type, contig, alleles = (
        ("Float", "chr2", "A G") if IS_CONTROL else ("Integer", "2", "C G")
    )
    second_records = [
        "chr1 200 . A G . . SC=3 GT:DS 0/1:1 1/1:2",
        "chr1 300 . A G . . . GT:DS 0/1:1 1/1:2",
        f"chr1 400 . {alleles} . . . GT 1/1 1/1",
        f"{contig} 100 . A G . . . GT 1/1 1/1",
    ]
    fork_history(
        cluster,
        directory,
        write_batch(directory, "first", "Float", "chr2", first_records),
        write_batch(directory, "second", value_type, contig, second_records),
    )
    recovery = try_command(cluster, "admin", "recover-catalog", "--timeout", 60)
    if recovery.returncode != 0 or "warning" in recovery.stderr:
        assert not IS_CONTROL and ("first" in recovery.stderr or "second" in recovery.stderr)
        return False, f"the recovery reports the conflict: {get_error(recovery)}"

    violations = []
    if (scan := try_command(cluster, "view", "-H")).returncode != 0:
        violations.append(f"view fails: {get_error(scan)}")
    for region in ("chr1:400", "chr2:100"):
        rows = cluster.run_command("count", "-r", region).stdout.splitlines()[1:]
        if (counts := [row.split("\t")[4:6] for row in rows]) != [["8", "8"]]:
            violations.append(f"{region} has AC and AN {counts}, although all 4 samples are 1/1")
    try:
        arrays = fidelis.connect(str(cluster.config_path)).read(
            regions="chr1:100", fields=["GT", "DS"]
        )
        values = [*arrays["variant_SC"].ravel().tolist(), *arrays["call_DS"].ravel().tolist()]
        if values.count(0.75) != 2 or 1.75 not in values:
            violations.append(f"Python returns SC and DS {values} for 0.75, 0.75 and 1.75")
    except fidelis.ConflictError as error:
        violations.append(f"Python fails: {error}")
    return bool(violations), "; ".join(violations) or "every query is correct"


run_reproducer(check_promise)
