"""WDR1, WDR4, WDR8, ING15: a recovery restores an aborted part, and with it a withdrawn sample.

docs/withdrawal.md: "a catalog recovery does not bring them back", and `ingest` needs
--allow-reused-names for the name of a withdrawn sample. docs/maintenance.md: the erasure is
complete "only when every node has shown an inventory without old chunks".

While maintenance is paused, a finished part is discarded with --abort, its samples are ingested
under another batch name, and one of them is withdrawn. Then the catalog is lost and recovered. With
--control, maintenance runs between the abort and the pause.
"""

import shutil

from common import GENOTYPE_DEFINITION, require_condition, run_reproducer, start_cluster, write_vcf

HEADER = ["##contig=<ID=chr1,length=1000>", GENOTYPE_DEFINITION]


def check_promise(directory, is_control):
    path = write_vcf(directory / "a.vcf", HEADER, ["A1", "A2"], ["chr1 10 . A C . . . GT 1/1 0/1"])
    violations = []
    with start_cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("draft", "--part", "1/1", path, wait=True)
        part_files = list(cluster.directory.glob("machines/*/chunks/*/*.chunk"))
        require_condition(part_files, "the part has no chunk file")
        if not is_control:
            cluster.run_command("admin", "pause-maintenance")
        cluster.ingest_batch("draft", "--abort", wait=is_control)
        cluster.run_command("admin", "pause-maintenance")
        cluster.ingest_batch("final", path)
        cluster.run_command("withdraw", "--yes", "A1")

        cluster.kill_machines(cluster.get_machine_names())
        for etcd_directory in cluster.directory.glob("machines/*/etcd"):
            shutil.rmtree(etcd_directory)
        cluster.start_cluster("--no-wait")
        print(cluster.run_command("admin", "recover-catalog", "--timeout=120").stderr, end="")
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks(60)

        file_count = sum(path.exists() for path in part_files)
        if file_count and cluster.get_status()["erasure"]["is_complete"]:
            violations.append(
                f"the erasure is complete, but the aborted part has {file_count=} with A1"
            )
        # This frees the name A2. The name A1 stays withdrawn.
        cluster.run_command("withdraw", "--yes", "--batch", "final")
        commit = cluster.run_command("ingest", "--batch", "draft", "--commit", check=False)
        view = cluster.run_command("view", "-H", "-s", "A1", check=False)
        if view.returncode == 0:
            violations.append(
                f"--commit of the aborted batch has exit_code={commit.returncode}, and "
                "the withdrawn "
                f"sample returns without --allow-reused-names: {view.stdout.split()}"
            )
    return violations


run_reproducer(check_promise, "the aborted part and the withdrawn sample stay removed")
