"""CPU time and received bytes of `count --per-sample` and `score`, beside plink2 on a PGEN."""

import argparse
import csv
import json
import os
import random
import resource
import tempfile
from collections.abc import Callable
from pathlib import Path

from harness import Cluster, Cohort, run_program
from harness.sample_sums import Weight, assert_scores, parse_sample_table, write_catalog_weights


def read_cpu_seconds(cluster: Cluster) -> tuple[float, float]:
    """Returns the totals of the finished child processes and of the nodes."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    tick_count = 0
    for machine in cluster.get_machine_names():
        for process_id in cluster.get_process_ids(machine, "node*"):
            fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
            tick_count += int(fields[11]) + int(fields[12])
    return usage.ru_utime + usage.ru_stime, tick_count / os.sysconf("SC_CLK_TCK")


def measure_query(cluster: Cluster, run_query: Callable[[], object]) -> tuple[float, float]:
    start = read_cpu_seconds(cluster)
    run_query()
    end = read_cpu_seconds(cluster)
    return end[0] - start[0], end[1] - start[1]


def compare_query(cluster: Cluster, prefix: Path, query: list[object], peer: list[object]) -> None:
    """Leaves the outputs at `prefix`."""
    files = ["-o", f"{prefix}.tsv", "--stats", f"{prefix}.json"]
    client, nodes = measure_query(cluster, lambda: cluster.run_command(*query, *files))
    inputs = ["--pfile", prefix, "--threads", 1, "--memory", 4096, "--out", prefix]
    plink, _ = measure_query(cluster, lambda: run_program("plink2", *inputs, *peer))
    size_bytes = json.loads(prefix.with_suffix(".json").read_text())["total_bytes"]
    print(
        f"{query[0]}: client {client:.2f} s, nodes {nodes:.2f} s, plink2 {plink:.2f} s; "
        f"{size_bytes / 1e6:.2f} MB received"
    )


def check_counts(prefix: Path) -> None:
    actual = parse_sample_table(prefix.with_suffix(".tsv").read_text())
    with prefix.with_suffix(".scount").open() as file:
        for row in csv.DictReader(file, delimiter="\t"):
            counts = actual[row["IID"]]
            expected = (int(row["HET_CT"]), int(row["HOM_ALT_CT"]), int(row["MISSING_CT"]))
            if (counts["N_HET"], counts["N_HOM"], counts["N_MISSING"]) != expected:
                raise SystemExit(f"sample {row['IID']} has {counts}, expected {expected}")


def write_weights(cluster: Cluster, prefix: Path) -> None:
    """Writes the common SNPs for both programs."""
    generator = random.Random(1)
    text = cluster.run_command("count", "-H", "--min-af=0.01:minor").stdout
    weights = [
        Weight(row[0], int(row[1]), row[2], row[3], generator.choice(row[2:4]), generator.random())
        for row in map(str.split, text.splitlines())
        if row[2] in "ACGT" and row[3] in "ACGT" and len(row[2] + row[3]) == 2
    ]
    write_catalog_weights(prefix.with_suffix(".pgs"), weights)
    lines = ("{}:{}:{}:{} {} {}\n".format(*weight) for weight in weights)
    prefix.with_suffix(".weights").write_text("".join(lines))
    print(f"{len(weights)} weights")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--batches", type=int, default=12, help="realistic batches")
    parser.add_argument("--samples", type=int, default=10_240, help="samples of each batch")
    parser.add_argument("--sites", type=int, default=80_000, help="distinct sites")
    parser.add_argument("--profile", choices=["gt", "all"], default="gt", help="all has DP")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each query")
    arguments = parser.parse_args()
    cohort = Cohort(arguments.samples, arguments.sites, arguments.profile, 2, is_realistic=True)
    with (
        tempfile.TemporaryDirectory(prefix="fidelis-") as name,
        Cluster(Path(name) / "cluster") as cluster,
    ):
        for index in range(arguments.batches):
            path = cohort.write_batch(Path(name), index, index=False)
            cluster.ingest_batch(f"batch-{index}", "--unlisted=reference", path)
            path.unlink()
        cluster.wait_for_chunks(timeout=3600)
        prefix = Path(name) / "cohort"
        export = ["--split-alleles", "--set-id=%CHROM:%POS:%REF:%ALT", "--half-call=missing"]
        cluster.run_command("view", *export, "-o", f"{prefix}.pgen")
        write_weights(cluster, prefix)
        counts: list[object] = ["--sample-counts", "cols=+het,+homalt,+missing"]
        score = ["--score", f"{prefix}.weights", "no-mean-imputation", "cols=nallele,scoresums"]
        for _ in range(arguments.repeats):
            compare_query(cluster, prefix, ["count", "--per-sample"], counts)
            check_counts(prefix)
            compare_query(cluster, prefix, ["score", "--weights", f"{prefix}.pgs"], [*score])
            expected = prefix.with_suffix(".sscore").read_text().replace("SCORE1", "SCORE")
            actual = parse_sample_table(prefix.with_suffix(".tsv").read_text())
            assert_scores(actual, parse_sample_table(expected))


if __name__ == "__main__":
    main()
