"""Sample lists select and withdraw exactly the samples that they name."""

import gzip
import subprocess

import pytest

from harness import Cluster
from harness.errors import require_condition
from harness.modes import IS_CONTROL
from harness.servers import start_fast_erasure_cluster
from harness.small_vcf import write_small_vcf
from harness.vcf_text import (
    GENOTYPE_LINE,
    format_header,
    format_record,
    write_lines,
    write_vcf,
    write_vcf_with_header,
)

pytestmark = pytest.mark.timeout(900)


LINES = [
    " FID  IID MISS_PHENO   N_MISS   N_GENO   F_MISS",
    "  S1   S1          Y        0       10        0",
    "  S3   S3          Y        1       10      0.1",
]


def test_aligned_plink_table_is_accepted(directory):
    """Regression test for D60. Spaces separate a sample table's columns under PLINK's `FID IID`
    header.

    PLINK 1.9 aligns the columns of its reports, such as .imiss and .het, to the right, so the
    header begins with spaces. Each whole line is then read as a sample's name. In the control the
    lines have no leading spaces.
    """
    lines = map(str.lstrip, LINES) if IS_CONTROL else LINES
    table_path = directory / "plink.imiss"
    table_path.write_text("\n".join(lines) + "\n")
    with Cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("batch", write_small_vcf(directory / "batch.vcf", ["S1", "S2", "S3"]))
        result = cluster.run_command("view", "-h", "-S", table_path, check=False)
    sample_names = result.stdout.rstrip().rpartition("\n")[2].split("\t")[9:]
    assert sample_names == ["S1", "S3"], f"{sample_names=} stderr={result.stderr!r}"


def test_plink_rows_before_iid_header_are_not_dropped(directory, cluster):
    """Regression test for S55. `withdraw -S` exits with 0 and leaves listed samples readable.

    A PLINK list `FID IID` with spaces and no header precedes a table with the header `#IID SEX`,
    which plink2 writes for samples without FID. The first list's rows are taken as a title, of
    which only FID is looked up. In the control the first list has tabs.
    """
    sample_names = ["S1", "S2", "S3", "S4"]
    cluster.ingest_batch("batch", write_small_vcf(directory / "batch.vcf", sample_names))
    path = directory / "withdrawn.txt"
    path.write_text(("0\tS1\n0\tS2\n" if IS_CONTROL else "0 S1\n0 S2\n") + "#IID\tSEX\nS3\t1\n")
    exit_code = cluster.run_command("withdraw", "--yes", "-S", path, check=False).returncode
    remaining_names = cluster.view_records()[0].split("\t")[9:]
    assert exit_code != 0 or remaining_names == ["S4"], f"{exit_code=} {remaining_names=}"


LISTED_NAMES = ["S1", "S2", "S3"]


def make_tab_table(is_control, variant):
    is_wide = "wide" in variant
    if is_wide:
        header = "FID IID" + "".join(f" P{index}" for index in range(300))
        lines = [f"0 {name}" + " 0" * 300 for name in LISTED_NAMES]
    else:
        header, lines = "#FID\tIID", ["0 S1", "0 S2", "0\tS3"]
    lines.insert(0 if is_control else 2, header)
    return "\n".join(lines) + "\n"


@pytest.mark.parametrize("variant", ["default", "wide"], indirect=True)
def test_plink_rows_before_tab_header_are_not_dropped(directory, cluster, variant):
    """Regression test for S53. `withdraw -S` exits with 0 and leaves listed samples readable.

    A PLINK list `FID IID` with spaces and no header precedes one with tabs and a header, as plink2
    writes it. The first list's rows are taken as a title, of which only FID is looked up. In the
    variant "wide" all rows have spaces, and the header's 300 columns displace the title's cells
    from the lookup. In the control the header comes first.
    """
    cluster.ingest_batch("batch", write_small_vcf(directory / "batch.vcf", [*LISTED_NAMES, "S4"]))
    path = directory / "withdrawn.txt"
    path.write_text(make_tab_table(IS_CONTROL, variant))
    exit_code = cluster.run_command("withdraw", "--yes", "-S", path, check=False).returncode
    remaining_names = cluster.run_command("samples").stdout.split()
    assert exit_code != 0 or remaining_names == ["S4"], f"{exit_code=} {remaining_names=}"


def make_late_header_table(variant):
    is_plink = "plink" in variant
    lines = [f"{name} {name}" if is_plink else f"{name},2026-01-05" for name in LISTED_NAMES]
    lines.insert(0 if IS_CONTROL else 2, "FID IID" if is_plink else "sample_id,date")
    if "one-column" in variant:
        lines[2:] = [line.partition(",")[0] for line in lines[2:]]
    return "\n".join(lines) + "\n"


@pytest.mark.parametrize("variant", ["default", "plink", "one-column"], indirect=True)
def test_rows_before_header_are_not_dropped(directory, variant):
    """Regression test for S49. A sample table is refused if its title holds a stored sample's name.

    Two lists of withdrawn samples are concatenated, and only the second has a header. The first
    one's rows are taken as a title, and are checked without being split at the header's separator.
    So `withdraw -S` exits with 0 and leaves their samples readable, and `-S ^FILE` does not exclude
    them. The table is CSV on stdin, or with the variant "plink" has PLINK's `FID IID` columns. In
    the variant "one-column" the second list has only names. In the control the header comes first.
    """
    with Cluster(directory / "cluster") as cluster:
        batch_path = write_small_vcf(directory / "batch.vcf", [*LISTED_NAMES, "S4"])
        cluster.ingest_batch("batch", batch_path)
        path = directory / "table"
        path.write_text(make_late_header_table(variant))
        view = cluster.run_command("view", "-h", "-S", "^-", input=path.read_text(), check=False)
        # With --yes, stdin must not be a pipe.
        with path.open() as file:
            withdrawal = cluster.run_command(
                "withdraw", "--yes", "-S", "-", stdin=file, check=False
            )
        remaining_names = cluster.run_command("samples").stdout.split()
    selected_names = view.stdout.rstrip().rpartition("\n")[2].split("\t")[9:]
    is_violated = (view.returncode == 0 and selected_names != ["S4"]) or (
        withdrawal.returncode == 0 and remaining_names != ["S4"]
    )
    assert not is_violated, (
        f"view: exit_code={view.returncode} {selected_names=} stderr={view.stderr!r}; "
        f"withdraw: exit_code={withdrawal.returncode} {remaining_names=}"
    )


TABLE = "sample_id,date,reason\nS23,2026-01-05,consent\nS123,2026-01-06,consent\n"


@pytest.mark.parametrize("variant", ["default", "pipe"], indirect=True)
def test_truncated_table_erases_no_unlisted_sample(directory, variant):
    """Regression test for L44. `withdraw -S` erases no sample that the table does not list.

    An uncompressed table with a header and 3 columns is cut inside the name S123. Its last row then
    has 1 cell and no newline, and is read as the sample S1. In the variant "pipe", the table is
    stdin. In the control the table is complete.
    """
    text = TABLE if IS_CONTROL else TABLE[: TABLE.index("S123") + len("S1")]
    table_path = directory / "withdrawn.csv"
    table_path.write_text(text)
    with Cluster(directory / "cluster") as cluster:
        batch_path = write_small_vcf(directory / "batch.vcf", ["S1", "S23", "S123"])
        cluster.ingest_batch("batch", batch_path)
        source = "-" if "pipe" in variant else table_path
        # With --yes, stdin must not be a pipe.
        with table_path.open() as file:
            result = cluster.run_command("withdraw", "--yes", "-S", source, stdin=file, check=False)
        sample_names = cluster.run_command("samples").stdout.split()
    assert "S1" in sample_names, f"exit_code={result.returncode} remaining {sample_names=}"


SAMPLES = [f"S{number}" for number in range(20_000)]


def compress_bgzf(text):
    """Returns the bytes, and the size of the first block."""
    content = subprocess.run(["bgzip"], input=text.encode(), capture_output=True, check=True).stdout
    return bytearray(content), int.from_bytes(content[16:18], "little") + 1


def test_incomplete_gzip_table_is_refused(directory, cluster):
    """Regression test for L4. A table is read as written or refused, and `withdraw` removes the
    listed samples.

    The tables are a BGZF sample list that ends after its first block, and a gzip list followed by a
    plain one. In the control the first is complete, and both parts of the second are gzip.
    """
    cells = ["0/1"] * len(SAMPLES)
    records = [format_record("chr1", 100, cells)]
    cluster.ingest_batch(
        "week-1", write_lines(directory / "in.vcf", format_header(["chr1"], SAMPLES), records)
    )
    failures = []
    path = directory / "table.gz"

    def check_withdrawal(content, listed_names, description):
        path.write_bytes(content)
        former_names = set(cluster.run_command("samples").stdout.split())
        if cluster.run_command("withdraw", "-S", path, "--yes", check=False).returncode != 0:
            assert not IS_CONTROL
            return
        removed_names = former_names - set(cluster.run_command("samples").stdout.split())
        if removed_names != set(listed_names):
            failures.append(
                f"`withdraw -S` of {description} kept {len(set(listed_names) - removed_names)} "
                f"listed samples, and erased unlisted {sorted(removed_names - set(listed_names))}"
            )

    second_list = gzip.compress(b"S8\n") if IS_CONTROL else b"S8\n"
    check_withdrawal(gzip.compress(b"S7\n") + second_list, ["S7", "S8"], "gzip and then plain text")

    listed_names = SAMPLES[10_000:]
    content, block_size = compress_bgzf("".join(f"{name}\n" for name in listed_names))
    check_withdrawal(content[: None if IS_CONTROL else block_size], listed_names, "truncated BGZF")
    failure = "; ".join(failures)
    assert not failure


def test_groups_accept_excluded_withdrawn_sample(directory, cluster):
    """Regression test for D27. `count --groups FILE -s ^X` fails once X is withdrawn, unlike `count
    -s ^X`.
    """
    records = ["chr1 100 . A G . . . GT 0/1 1/1"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["A1", "A2"], records))
    groups_path = directory / "groups.tsv"
    groups_path.write_text("sample\tgroup\nA1\tcase\nA2\tcase\n")
    command = ("count", "-H", "-s", "^A2")
    expected = cluster.run_command(*command, "--groups", groups_path).stdout
    if not IS_CONTROL:
        cluster.run_command("withdraw", "--yes", "A2")
    cluster.run_command(*command)
    result = cluster.run_command(*command, "--groups", groups_path, check=False)
    assert result.stdout == expected, f"exit_code={result.returncode} {result.stderr.strip()}"


def test_exclusion_survives_batch_withdrawal(directory, cluster):
    """Regression test for D39. `-s ^X` stays valid when X is withdrawn, but fails once X's batch is
    withdrawn too.

    The control keeps the batch. A name that was never withdrawn must still be refused.
    """
    for name in ("a", "b"):
        records = ["chr1 100 . A G . . . GT 0/1 0/0"]
        path = write_vcf(directory / f"{name}.vcf", [f"{name}0", f"{name}1"], records)
        cluster.ingest_batch(name, path)
    cluster.run_command("withdraw", "--yes", "a0")
    if not IS_CONTROL:
        cluster.run_command("withdraw", "--yes", "--batch=a")
    results = [
        cluster.run_command(command, f"--samples=^{name}", check=False)
        for name in ("a0", "c0")
        for command in ("view", "count")
    ]
    exit_codes = [result.returncode for result in results]
    description = f"{exit_codes=} {results[0].stderr.strip()}"
    assert exit_codes == [0, 0, 1, 1], description


HEADER = ["##contig=<ID=chr1,length=1000>", GENOTYPE_LINE]
DEPTH = '##INFO=<ID=DP,Number=1,Type=Integer,Description="Depth">'
ANNOTATION = '##INFO=<ID=CSQ,Number=.,Type=String,Description="Annotation">'


def test_keep_info_spares_unconfirmed_batch(directory):
    """Regression test for L5. `withdraw --keep-info` erases INFO keys of a batch that was committed
    after it began.

    docs/reference/withdrawal.md: "The command shows what it would remove and asks for
    confirmation", and "A batch that is committed after the command began is never affected".

    `withdraw --keep-info none` waits at its prompt, which names only INFO/DP of batch "first".
    Meanwhile batch "second", with the annotation INFO/CSQ, is committed, and one of its samples is
    withdrawn. The confirmation must not erase CSQ. In the control, the prompt is answered before
    "second" is ingested.
    """
    first = write_vcf_with_header(
        directory / "first.vcf",
        [*HEADER, DEPTH],
        ["A1", "A2"],
        ["chr1 10 . A C . . DP=9 GT 0/1 0/0"],
    )
    second = write_vcf_with_header(
        directory / "second.vcf",
        [*HEADER, ANNOTATION],
        ["B1", "B2"],
        ["chr1 10 . A C . . CSQ=missense GT 0/1 1/1"],
    )
    with start_fast_erasure_cluster(directory / "cluster") as cluster:
        cluster.ingest_batch("first", first)
        cluster.run_command("withdraw", "--yes", "A1")
        pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE, "bufsize": 0}
        with cluster.start_command("withdraw", "--keep-info", "none", **pipes) as command:
            prompt = b""
            while not prompt.endswith(b"[y/N] ") and (byte := command.stderr.read(1)):
                prompt += byte
            require_condition(b"batch first" in prompt, f"unexpected {prompt=}")
            if IS_CONTROL:
                report = command.communicate(b"y\n", timeout=60)[1]
            cluster.ingest_batch("second", second)
            cluster.run_command("withdraw", "--yes", "B1")
            if not IS_CONTROL:
                report = command.communicate(b"y\n", timeout=60)[1]
        print(f"{prompt=}\n{report=} exit_code={command.returncode}")
        decision = cluster.run_command("withdraw", "--yes", "--keep-info", "CSQ", "B1", check=False)
        print(f"--keep-info CSQ: exit_code={decision.returncode} {decision.stderr.strip()}")
        cluster.wait_for_chunks(60)
        info = cluster.view_records("--batch", "second")[1].split("\t")[7]
    if "CSQ=missense" in info:
        return
    pytest.fail(f'INFO/CSQ of the later batch "second" was erased without confirmation: {info=}')
