"""AC, AN and AF of a batch with a withdrawn sample are the same before and after its erasure."""

from harness.literal_batches import write_literal_batch

COUNTS = ["AC=1;AN=4;AF=0.25", "AC=1,2;AN=4;AF=0.25,0.5", "AC=0;AN=0;AF=."]
# The Types of AC and AN, and of AF; the FORMAT key of the genotypes; INFO without GT.
CASES = {
    "usual": ("Integer", "Float", "GT", COUNTS),
    "local": ("Integer", "Float", "LGT", COUNTS),
    "both": ("Integer", "Float", "LGT", COUNTS),
    "float": ("Float", "Float", "GT", COUNTS),
    "text": ("String", "String", "GT", COUNTS),
    "integer": ("Integer", "Integer", "GT", ["AC=1;AN=4;AF=.", "AC=1,2;AN=4;AF=.,.", COUNTS[2]]),
}


def ingest_case(cluster, path, name):
    count_type, frequency_type, genotype_key, _ = CASES[name]
    keys = [f"INFO AC A {count_type}", f"INFO AN 1 {count_type}", f"INFO AF A {frequency_type}"]
    keys += [f"FORMAT {genotype_key} 1 String", "FORMAT LAA . Integer", "FORMAT DP 1 Integer"]
    keys += ["FORMAT GT 1 String"] * (name == "both")
    fields = f"{genotype_key}:LAA:DP"
    records = [
        f"10 A C . AC=3;AN=6;AF=1 {fields} 1/1:1:5 0/1:1:6 0/0:1:7",
        f"20 A C,G . AC=2,2;AN=6;AF=1,1 {fields} 0/1:1,2:5 1/2:1,2:6 0/2:1,2:7",
        f"30 A C . AC=2;AN=2;AF=1 {fields} 1/1:1:5 ./.:1:6 ./.:1:7",
    ]
    samples = [f"{name}{index}" for index in range(3)]
    # With a fixed site list, the last record keeps its row.
    path = write_literal_batch(path, samples, records, keys)
    cluster.ingest_batch(name, "--unlisted=missing", path)


def assert_counts(cluster, expected_without_genotypes):
    for options in ([], ["-G"], ["--fields=DP"], ["-G", "-r", "chr1:10-30"]):
        rows = cluster.run_command("view", "-H", *options).stdout.splitlines()
        expected = expected_without_genotypes if options else COUNTS
        assert [row.split()[7] for row in rows] == expected, options


def test_counts_describe_the_remaining_samples(start_cluster, tmp_path):
    cluster = start_cluster(coordinator_options={"maintenance.erasure_delay_seconds": 0})
    for name, (*_, expected) in CASES.items():
        ingest_case(cluster, tmp_path / "batch.vcf", name)
        cluster.run_command("admin", "pause-maintenance")
        cluster.run_command("withdraw", "--yes", f"{name}0")
        assert_counts(cluster, expected)
        cluster.run_command("admin", "resume-maintenance")
        cluster.wait_for_chunks()
        assert_counts(cluster, expected)
        # The next batch declares other Types.
        cluster.run_command("withdraw", "--yes", "--batch", name)
