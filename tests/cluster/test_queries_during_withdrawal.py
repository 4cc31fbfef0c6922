"""Queries that are running when a sample or a batch is withdrawn."""

import collections
import json
import subprocess

import pytest

from harness import Cluster
from harness.command_results import run_stalled_query
from harness.errors import TriggerError, require_condition
from harness.modes import IS_CONTROL
from harness.random_batches import GENOTYPES, MISSING_GENOTYPE, RandomBatch, SiteList
from harness.servers import start_fast_erasure_cluster
from harness.vcf_text import GENOTYPE_LINE, write_chr1_vcf, write_vcf_with_header

pytestmark = pytest.mark.timeout(900)


RUNNING_VIEW_SITE_COUNT = 300_000
HEADER = [
    "##contig=<ID=chrX,length=156040895>",
    GENOTYPE_LINE,
    '##INFO=<ID=AC,Number=A,Type=Integer,Description="Allele count">',
    '##INFO=<ID=AN,Number=1,Type=Integer,Description="Allele number">',
    '##INFO=<ID=AC_Hom,Number=A,Type=Integer,Description="Allele count in homozygous calls">',
]
POSITIONS = range(3_000_000, 3_000_000 + 4 * RUNNING_VIEW_SITE_COUNT, 4)


def test_view_hides_withdrawn_calls(directory):
    """Regression test for W2. A running `view` reveals a withdrawn sample in the rows after the
    withdrawal.

    docs/reference/withdrawal.md, for a query that began before: "Their later cells are missing, and
    later rows have the recomputed AC, AN and AF". The other INFO keys "are hidden at once".

    Each `view` is blocked on its output while `withdraw` returns, and then runs before the erasure.
    Cases:
    - stale_counts: Rows in which the sample is ./. keep the stored AC and AN, which give its
      genotype.
    - hidden_keys: Those rows keep INFO/AC_Hom, which gives it too.
    - assumed: With --unlisted reference, the sample keeps a call in its ploidy, and counts in AN.

    In the control, the queries start after the withdrawal.
    """
    first = [f"chrX {pos} . A C . . AC=4;AN=5;AC_Hom=2 GT 1/1 1 0/1" for pos in POSITIONS]
    second = [f"chrX {pos + 2} . A C . . . GT 0/1" for pos in POSITIONS]
    # On a real cluster the erasure takes much longer than these queries.
    options = {"maintenance.erasure_delay_seconds": 600}
    with start_fast_erasure_cluster(directory / "cluster", coordinator_options=options) as cluster:
        for name, samples, records in (
            ("first", ["A1", "A2", "A3"], first),
            ("second", ["B1"], second),
        ):
            path = write_vcf_with_header(directory / "input.vcf", HEADER, samples, records)
            cluster.ingest_batch(name, "--unlisted=reference", path, wait=True)
        if IS_CONTROL:
            cluster.run_command("withdraw", "--yes", "A1", "A2")
        view = ("view", "-H", "--memory-limit=128KiB", "--threads=2")
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        with (
            cluster.start_command(*view, "-s", "^B1", **pipes) as one_batch,
            cluster.start_command(*view, **pipes) as two_batches,
        ):
            for process in (one_batch, two_batches):
                require_condition(process.stdout.readline(), "a query has no row")
            cluster.run_command("withdraw", "--yes", "A1", "A2")
            last_rows = []
            for process in (one_batch, two_batches):
                last_rows.append(process.stdout.read().split("\n")[-2].split("\t"))
                message = process.stderr.read()
                print(f"exit_code={process.wait()} last_row={' '.join(last_rows[-1])} {message=}")
                require_condition(not IS_CONTROL or process.returncode == 0, "a query failed")
                require_condition(
                    IS_CONTROL or "withdrawn" in message, "no read followed the withdrawal"
                )
    violations = []
    info, cells = last_rows[0][7].split(";"), last_rows[0][9:]
    # A query that fails on the withdrawal may end with a row from before it.
    is_later_row = one_batch.returncode == 0 or cells != ["1/1", "1", "0/1"]
    if is_later_row and not {"AC=1", "AN=2"} <= set(info):
        violations.append(f"case=stale_counts: {info=} beside {cells=}; expected AC=1 and AN=2")
    if is_later_row and "AC_Hom=2" in info:
        violations.append(f"case=hidden_keys: {info=} beside {cells=}")
    info, cells = last_rows[1][7], last_rows[1][9:]
    if two_batches.returncode == 0 and any("0" in cell for cell in cells[:-2]):
        violations.append(
            f"case=assumed: the withdrawn samples have cells={cells[:-2]} with {info=}"
        )
    assert not violations


def test_withdrawn_sample_is_not_assumed_reference(directory):
    """Regression test for W3. A running query keeps writing `0/0` for a withdrawn sample, and
    counts it in AN.

    docs/reference/withdrawal.md: "Their later cells are missing, and later rows have the recomputed
    AC, AN and AF", and "`count` has those samples in `N_MISSING`". Two batches with `--unlisted
    reference` list different sites. After half of one batch is withdrawn, its stored cells become
    missing, but the assumed ones stay calls. The control withdraws before the query starts.
    """
    site_list = SiteList(40000)
    batches = [
        RandomBatch(site_list, f"week{seed}", 40, seed, site_fraction=0.5) for seed in (1, 2)
    ]
    withdrawn_names = batches[1].samples[:20]
    with Cluster(directory / "cluster") as cluster:
        for batch in batches:
            path = batch.write_vcf(directory / "in.vcf")
            cluster.ingest_batch(batch.name, path, "--threads=2", "--unlisted=reference", wait=True)

        def withdraw_samples():
            cluster.run_command("withdraw", "--yes", *withdrawn_names)

        if IS_CONTROL:
            withdraw_samples()
        query = ["view", "--memory-limit=4M", "--threads=2"]
        exit_code, header, rows, stderr = run_stalled_query(cluster, query, withdraw_samples)
    if exit_code != 0 and "withdrawn" in stderr and not IS_CONTROL:
        return
    if exit_code != 0:
        raise TriggerError(stderr)
    columns = [index for index, name in enumerate(header) if name in withdrawn_names]
    cells = [row[index] for row in rows if row[0] == "chr3" for index in columns]
    if any(not cell.endswith(":.:.") for cell in cells):
        raise TriggerError("view had read cells of chr3 before the withdrawal")
    called_count = sum(not cell.startswith("./.") for cell in cells)
    assert called_count <= 0, (
        f"on the last contig, where all their stored cells are missing, {called_count} of "
        f"{len(cells)} cells of withdrawn samples are calls"
    )


def test_view_recomputes_stored_counts(directory):
    """Regression test for W2. A running `view` of one whole batch keeps the stored AC and AN after
    a withdrawal.

    docs/reference/withdrawal.md: "Their later cells are missing, and later rows have the recomputed
    AC, AN and AF." The consumer of `view` stalls, a sample is withdrawn, and the consumer
    continues. In the later rows the sample's cell is missing, but AC, AN and AC_Het still count it,
    so AC minus the other cells is the withdrawn genotype. The control starts the `view` after the
    withdrawal.
    """
    batch = RandomBatch(SiteList(30000), "week1", 60, seed=1)
    sample_index = 7
    withdrawn_name = batch.samples[sample_index]
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch(
            batch.name, batch.write_vcf(directory / "in.vcf"), "--threads=2", wait=True
        )
        if IS_CONTROL:
            cluster.run_command("withdraw", "--yes", withdrawn_name)
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        with cluster.start_command("view", "--memory-limit=8M", "--threads=2", **pipes) as view:
            header = next(line for line in view.stdout if line.startswith("#CHROM"))
            cluster.run_command("withdraw", "--yes", withdrawn_name)
            lines = view.stdout.readlines()
            print(view.stderr.read())
    if view.returncode != 0:
        return
    names = header.split()[9:]
    later_count = stale_count = hidden_key_count = carrier_count = derived_count = 0
    for row_index, line in enumerate(lines):
        columns = line.split()
        cells = dict(zip(names, columns[9:], strict=False))
        if cells.get(withdrawn_name, "./.:.:.") != "./.:.:.":
            continue
        later_count += 1
        info = dict(item.split("=") for item in columns[7].split(";") if "=" in item)
        alleles = "".join(cell[:3] for cell in cells.values())
        excess_count = int(info["AC"]) - alleles.count("1")
        excess_number = int(info["AN"]) - alleles.count("0") - alleles.count("1")
        stale_count += (excess_count, excess_number) != (0, 0)
        hidden_key_count += "AC_Het" in info
        genotype = GENOTYPES[batch.genotypes[row_index, sample_index]]
        carrier_count += "1" in genotype
        derived_count += "1" in genotype and excess_count == genotype.count("1")
    if later_count == 0:
        raise TriggerError("view had read all cells before the withdrawal")
    assert stale_count <= 0 and hidden_key_count <= 0, (
        f"of {later_count} rows without the withdrawn cell, {stale_count} count it in AC or AN and "
        f"{hidden_key_count} have AC_Het; subtraction gives {derived_count} of its {carrier_count} "
        "non-reference genotypes there"
    )


def test_lost_info_key_gets_a_warning(directory):
    """Regression test for W5. A running `view` of other samples loses an INFO key midway, without a
    warning.

    docs/reference/withdrawal.md says that any other query "finishes with a warning" after the
    withdrawal of samples. `view -s A --info CSQ` runs while sample B is withdrawn with `--keep-info
    none` and erased. The later rows lack CSQ; the exit code is 0, stderr is empty and
    `has_withdrawn_samples` is false. Before the withdrawal every row has CSQ, and after it the
    query is refused. The control withdraws with `--keep-info CSQ`.
    """
    batch = RandomBatch(SiteList(100000), "week1", 8, seed=1)
    stats_path = directory / "stats.json"
    with Cluster(directory / "cluster") as cluster:
        path = batch.write_vcf(directory / "in.vcf")
        cluster.ingest_batch(batch.name, path, "--threads=2", wait=True)

        def withdraw_and_erase():
            kept_keys = "CSQ" if IS_CONTROL else "none"
            cluster.run_command("withdraw", batch.samples[5], "--yes", "--keep-info", kept_keys)
            cluster.wait_for_chunks()

        query = ["view", "-s", batch.samples[0], "--info=CSQ", "--stats", stats_path]
        query += ["--memory-limit=4M", "--threads=2"]
        exit_code, _, rows, stderr = run_stalled_query(cluster, query, withdraw_and_erase)
    lacking_count = sum("CSQ=" not in row[7] for row in rows)
    is_reported = json.loads(stats_path.read_text())["has_withdrawn_samples"]
    assert lacking_count <= 0 or exit_code != 0 or stderr, (
        f"{lacking_count} of {len(rows)} rows lack CSQ; exit_code={exit_code} stderr={stderr!r} "
        f"has_withdrawn_samples={is_reported}"
    )


def test_view_returns_no_partial_cells(directory):
    """Regression test for W4. With `--position-fields`, a running `view` returns cells that were
    never stored.

    docs/reference/withdrawal.md: a running query "gets no further cells", and "their later cells
    are missing". The fields of one cell come from two chunks, whose reads lie on either side of the
    withdrawal. So the withdrawn sample has cells in which only some fields are missing. The control
    ingests without `--position-fields`.
    """
    batch = RandomBatch(SiteList(16000), "week1", 17, seed=1)
    options = ["--threads=2", "--samples-per-tile=16", "--extent-size=8K"]
    # A fixed site list keeps the rows of the samples that are already withdrawn.
    options.append("--unlisted=missing")
    options += [] if IS_CONTROL else ["--position-fields=GT"]
    partial_counts = collections.Counter()
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch(batch.name, batch.write_vcf(directory / "in.vcf"), *options, wait=True)
        for name, memory_limit in zip(
            batch.samples[::2], ["128K", "256K", "512K", "1M"] * 2, strict=False
        ):
            exit_code, header, rows, stderr = run_stalled_query(
                cluster,
                ["view", f"--memory-limit={memory_limit}", "--threads=2"],
                lambda name=name: cluster.run_command("withdraw", "--yes", name),
            )
            if "withdrawn" not in stderr:
                raise TriggerError(f"exit_code={exit_code} stderr={stderr!r}")
            column = header.index(name)
            stored_genotypes = batch.genotypes[:, batch.samples.index(name)]
            for row, stored_genotype in zip(
                rows[:-1] if exit_code else rows, stored_genotypes, strict=not exit_code
            ):
                genotype, depth, _ = row[column].split(":")
                if stored_genotype != MISSING_GENOTYPE and (genotype == "./.") != (depth == "."):
                    partial_counts["GT without DP" if depth == "." else "DP without GT"] += 1
    assert not partial_counts, f"partial cells in 8 queries: {dict(partial_counts)}"


def test_max_af_survives_batch_withdrawal(directory):
    """Regression test for W6. `view --max-af` fails when one of its batches is withdrawn while it
    runs.

    docs/reference/withdrawal.md says that a query which names no batch and has another one
    "finishes with a warning", and docs/reference/matrix.md that "the rows after a batch is
    withdrawn during the query" are judged by the samples that have a call. Both batches declare
    `--unlisted reference`. The control withdraws the batch before the query starts. A failure that
    names the withdrawal as its cause passes.
    """
    site_list = SiteList(30000)
    with Cluster(directory / "cluster") as cluster:
        for seed, name in enumerate(["week1", "week2"]):
            path = RandomBatch(site_list, name, 30, seed).write_vcf(directory / "in.vcf")
            cluster.ingest_batch(name, path, "--threads=2", "--unlisted=reference", wait=True)

        def withdraw_batch():
            cluster.run_command("withdraw", "--yes", "--batch", "week2")

        if IS_CONTROL:
            withdraw_batch()
        query = ["view", "--max-af=0.05", "--memory-limit=8M", "--threads=2"]
        exit_code, _, rows, stderr = run_stalled_query(cluster, query, withdraw_batch)
    if not IS_CONTROL and exit_code == 0 and "withdrawn" not in stderr:
        raise TriggerError("view had read all cells before the withdrawal")
    has_false_cause = exit_code != 0 and ("another row" in stderr or "withdrawn" not in stderr)
    assert not has_false_cause, f"exit_code={exit_code} row_count={len(rows)} stderr={stderr!r}"


COMMANDS = {"view": ("view", "--memory-limit=128KiB", "--threads=2"), "count": ("count",)}


def test_query_returns_whole_batch_or_none(directory, cluster):
    """Regression test for W1. A query that exits with 0 has all of a batch's cells or none, from
    one snapshot.
    """
    site_count = 600_000
    for batch in "abc":
        records = (
            f"chr1 {position} . A G . . . GT 1/1 0/1" for position in range(1, site_count + 1)
        )
        path = write_chr1_vcf(directory / f"{batch}.vcf", [f"{batch}1", f"{batch}2"], records)
        cluster.ingest_batch(batch, path, wait=True)
    violations = []
    for withdrawal in (["b1"], ["--batch", "a"]):
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL, "text": True}
        processes = {
            name: cluster.start_command(*command, "-H", **pipes)
            for name, command in COMMANDS.items()
        }
        first_rows = {name: process.stdout.readline() for name, process in processes.items()}
        if not IS_CONTROL:
            cluster.run_command("withdraw", "--yes", *withdrawal)
        cluster.wait_for_chunks()
        for name, process in processes.items():
            columns = slice(9, None) if name == "view" else slice(4, 6)
            rows = [first_rows[name], *process.stdout]
            values = collections.Counter(" ".join(row.split()[columns]) for row in rows)
            print(f"withdraw {withdrawal}: {name}: exit_code={process.wait()} rows={dict(values)}")
            is_one_snapshot = list(values.values()) == [site_count]
            if (not is_one_snapshot) if process.returncode == 0 else IS_CONTROL:
                violations.append(f"{name} across `withdraw {' '.join(withdrawal)}`")
    assert not violations, f"exit code 0 with rows of two snapshots: {violations}"


def test_withdrawal_of_all_batches_fails_query(directory, cluster):
    """Regression test for W1. A query whose batches are all withdrawn fails, and does not exit
    early with 0.
    """
    site_count = 600_000
    for batch in "ab":
        records = (f"chr1 {position} . A G . . . GT 0/1" for position in range(1, site_count + 1))
        path = write_chr1_vcf(directory / f"{batch}.vcf", [f"{batch}1"], records)
        cluster.ingest_batch(batch, path, wait=True)
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with cluster.start_command(
        "view", "-H", "--memory-limit=128KiB", "--threads=2", **pipes
    ) as process:
        process.stdout.readline()
        for batch in "" if IS_CONTROL else "ab":
            cluster.run_command("withdraw", "--yes", "--batch", batch)
        cluster.wait_for_chunks()
        row_count = 1 + sum(1 for _ in process.stdout)
    is_violated = process.returncode == 0 and row_count != site_count
    assert not is_violated, f"exit_code={process.returncode} with {row_count} of {site_count} rows"
