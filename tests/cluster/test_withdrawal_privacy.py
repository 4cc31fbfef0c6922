"""What readers can learn about a withdrawn sample, and what happens to its name."""

import random

import pytest

from harness import run_program
from harness.small_vcf import write_small_vcf

SAMPLES = ["child", "father", "mother", "child_2", "other"]
HEADER = """##fileformat=VCFv4.2
##contig=<ID=chr1,length=1000000>
##ALT=<ID=DEL,Description="Deletion">
##INFO=<ID=END,Number=1,Type=Integer,Description="End">
##INFO=<ID=CIPOS,Number=2,Type=Integer,Description="Confidence interval">
##INFO=<ID=GENE,Number=1,Type=String,Description="Annotation">
##INFO=<ID=DP,Number=1,Type=Integer,Description="Total depth">
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Depth">
##SAMPLE=<ID=child,Disease=D{seed}>
##SAMPLE=<ID=child_2,Disease=None>
##PEDIGREE=<ID=child,Father=father,Mother=mother>
##source=caller --input /data/child_{seed}.bam
##reference=GRCh38
#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t"""
QUERIES = [
    ("view",),
    ("view", "--batch", "family"),
    ("view", "--batch", "family", "--layout", "sample", "-s", "mother,other"),
    ("view", "--batch", "family", "--fields", "DP"),
    ("view", "--freeze", "first"),
    ("view", "--merge-alleles"),
    ("view", "--split-alleles", "--unlisted=reference"),
    ("count", "--carriers"),
    ("calls",),
]


def write_family(path, seed):
    """Only the calls of `child`, and what is derived from them, depend on `seed`."""
    generators = [random.Random(seed if name == "child" else name) for name in SAMPLES]
    lines = [HEADER.format(seed=seed) + "\t".join(SAMPLES)]
    for position in range(100, 6000, 100):
        calls = [
            (source.choice(["0/0", "0/1", "1/1", "./."]), source.randrange(300))
            for source in generators
        ]
        allele, span = ("G", "") if position % 700 else ("<DEL>", f"END={position + 9};CIPOS=-1,1;")
        info = f"{span}GENE=G1;DP={sum(depth for _, depth in calls)}"
        cells = "\t".join(f"{genotype}:{depth}" for genotype, depth in calls)
        lines.append(f"chr1\t{position}\t.\tA\t{allele}\t.\t.\t{info}\tGT:DP\t{cells}")
    tags = "AC,AN,AF,AC_Het,AC_Hom,MAF"
    text = "\n".join(lines) + "\n"
    run_program("bcftools", "+fill-tags", "--no-version", "-o", path, "--", "-t", tags, input=text)
    return path


def list_info_keys(cluster, batch_name):
    """Reads BCF, whose records a batch's stored bytes are copied to."""
    output = cluster.run_command("view", "-Ou", "--batch", batch_name, text=False).stdout
    records = run_program("bcftools", "view", "-H", input=output, text=False).stdout.decode()
    columns = [line.split("\t")[7] for line in records.splitlines()]
    return {pair.partition("=")[0] for column in columns for pair in column.split(";")}


def get_refusal(cluster, *arguments):
    result = cluster.run_command(*arguments, check=False)
    assert result.returncode != 0
    return result.stderr


def list_samples(cluster, batch_name):
    return cluster.run_command("samples", "--batch", batch_name).stdout.splitlines()


@pytest.fixture(scope="module")
def store(start_module_cluster):
    return start_module_cluster()


def test_answers_do_not_depend_on_the_withdrawn_calls(start_cluster, tmp_path):
    answers = []
    for seed in (1, 2):
        cluster = start_cluster(coordinator_options={"maintenance.erasure_delay_seconds": 3600})

        def run_queries(cluster=cluster):
            return [cluster.run_command(*query).stdout for query in QUERIES]

        cluster.ingest_batch("family", write_family(tmp_path / "family.vcf", seed))
        cluster.run_command("freeze", "create", "first")
        cluster.ingest_batch("later", write_small_vcf(tmp_path / "later.vcf", ["x"]), wait=True)
        original = run_queries()
        cluster.run_command("withdraw", "--yes", "child")
        before_erasure = run_queries()
        assert cluster.get_status()["erasure"]["pending_stripe_count"] > 0
        cluster.wait_for_chunks()
        assert cluster.get_status()["erasure"]["has_erased_cells"]
        answers.append((original, before_erasure, run_queries()))
        cluster.stop_cluster()

    (first_original, *first), (second_original, *second) = answers
    assert first_original[1] != second_original[1]
    assert first == second
    before_erasure, after_erasure = first
    assert before_erasure[1] == after_erasure[1]
    assert "child" not in after_erasure[1].replace("child_2", "")
    for text in ("##SAMPLE=<ID=child_2,", "##reference=GRCh38", "END=709;CIPOS=-1,1", "GT:DP"):
        assert text in after_erasure[1]


def test_info_keys_are_hidden_until_a_decision_keeps_or_erases_them(store, tmp_path):
    required_keys = {"AC", "AN", "AF", "END", "CIPOS"}
    store.ingest_batch("family", write_family(tmp_path / "family.vcf", 1))
    assert "--keep-info" in store.run_command("withdraw", "--yes", "child").stderr
    store.wait_for_chunks()
    assert list_info_keys(store, "family") == required_keys
    assert 'hidden INFO key "MAF"' in get_refusal(store, "view", "--info=AC,MAF")
    erasure = store.get_status()["erasure"]
    assert erasure["undecided_batch_names"] == ["family"]
    assert erasure["undecided_info_keys"] == ["AC_Het", "AC_Hom", "DP", "GENE", "MAF"]
    assert "pending: AC_Het" in store.run_command("status").stdout
    assert (erasure["has_erased_cells"], erasure["is_complete"]) == (True, False)
    assert "complete" not in store.run_command("status").stdout

    assert 'mean "GENE"' in get_refusal(store, "withdraw", "--yes", "--keep-info", "GENES")
    assert "is empty" in get_refusal(store, "withdraw", "--yes", "--keep-info", ",")
    old_files = set(store.directory.glob("machines/*/chunks/*/*.chunk"))
    store.run_command("withdraw", "--yes", "--keep-info", "GENE,DP")
    assert list_info_keys(store, "family") == required_keys | {"GENE", "DP"}
    store.wait_for_chunks()
    assert store.get_status()["erasure"]["undecided_batch_names"] == []
    assert store.get_status()["erasure"]["is_complete"]
    assert not all(path.exists() for path in old_files)
    assert list_info_keys(store, "family") == required_keys | {"GENE", "DP"}

    # A key that was kept for one sample may reveal the next.
    store.run_command("withdraw", "--yes", "father")
    assert list_info_keys(store, "family") == required_keys
    store.run_command("withdraw", "--yes", "father", "--keep-info", "GENE,MAF")
    assert list_info_keys(store, "family") == required_keys | {"GENE"}


def test_withdrawn_name_is_reused_only_on_request(store, tmp_path):
    store.ingest_batch("old", write_small_vcf(tmp_path / "old.vcf", ["A", "B"]))
    store.run_command("withdraw", "--yes", "A")
    path = write_small_vcf(tmp_path / "new.vcf", ["A", "C"])
    assert 'withdrawn from batch "old"' in get_refusal(store, "ingest", "--batch", "new", path)
    store.ingest_batch("new", "--allow-reused-names", path)
    assert "--allow-reused-names" in get_refusal(store, "withdraw", "--yes", "A")
    assert list_samples(store, "new") == ["A", "C"]
    store.run_command("withdraw", "--yes", "--allow-reused-names", "A")
    assert list_samples(store, "new") == ["C"]


def test_sample_stays_withdrawn_when_its_batch_is_replaced(store, tmp_path):
    path = write_small_vcf(tmp_path / "wrong.vcf", ["D", "E"])
    store.ingest_batch("week", path)
    store.run_command("withdraw", "--yes", "D")
    store.run_command("withdraw", "--yes", "--batch", "week")
    assert 'sample "D" was withdrawn' in get_refusal(store, "ingest", "--batch", "week", path)
    store.ingest_batch("week", write_small_vcf(tmp_path / "right.vcf", ["E"]))
    assert list_samples(store, "week") == ["E"]


def test_names_are_taken_as_typed(store, tmp_path):
    names = ["F", "G", "[F,G]", "F,G", "H"]
    store.ingest_batch("odd", write_small_vcf(tmp_path / "odd.vcf", names))
    assert '"[G,H]"' in get_refusal(store, "withdraw", "--yes", "[G,H]")
    store.run_command("withdraw", "--yes", "[F,G]", "F,G")
    assert list_samples(store, "odd") == ["F", "G", "H"]
    (tmp_path / "names.csv").write_bytes(b"sample,reason\r\nG,consent\r\nH,consent\r\n")
    store.run_command("withdraw", "--yes", "-S", tmp_path / "names.csv")
    assert list_samples(store, "odd") == ["F"]
