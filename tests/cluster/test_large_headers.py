"""The coordinators' work grows linearly with a header, so that other requests continue.

With quadratic work, each of these headers makes the requests exceed their timeouts.
"""

from harness.deployment import fetch_metrics
from harness.vcf_text import define_key, write_chr1_vcf


def ingest_samples(cluster, directory, batch_name, sample_names, header_lines=()):
    record = "chr1 100 . A G . . . GT" + " 0/1" * len(sample_names)
    path = write_chr1_vcf(directory / "a.vcf", sample_names, [record], header_lines)
    cluster.ingest_batch(batch_name, path, "--threads=2")


def test_many_info_keys_stall_no_request(directory, cluster):
    """Regression test for H115. A header with very many keys stalls every query and ingest, and its
    own withdrawal."""
    ingest_samples(cluster, directory, "first", ["A"])
    expected = cluster.view_records()
    lines = [define_key("INFO", f"rs{1_000_000 + index}", 0, "Flag") for index in range(200_000)]
    ingest_samples(cluster, directory, "wide", ["B", "C"], lines)
    assert cluster.view_records("--batch=first") == expected
    ingest_samples(cluster, directory, "wide2", ["D"], lines)
    cluster.run_command("freeze", "create", "all")
    cluster.run_command("withdraw", "--yes", "B")
    assert cluster.view_records("--freeze=all", "-sA,C,D")[-1].endswith("\t0/1" * 3)
    for batch_name in ("wide", "wide2"):
        cluster.run_command("withdraw", "--yes", "--batch", batch_name)
    assert cluster.view_records() == expected


def test_withdrawal_of_short_name_stalls_no_query(directory, cluster):
    """Regression test for H116. A withdrawn name that occurs inside every name of a header line
    stalls every query."""
    names = [f"S{index:06}_1" for index in range(80_000)]
    line = f"##bcftools_viewCommand=view -s {','.join(names)} joint.bcf"
    ingest_samples(cluster, directory, "pilot", ["1", "2"])
    ingest_samples(
        cluster, directory, "week", names, [line, f"{line} 1.bcf".replace("view", "norm")]
    )
    cluster.run_command("withdraw", "--yes", "1")
    lines = cluster.run_command("view", "-s", names[0]).stdout.splitlines()
    assert [text for text in lines if text.startswith("##bcftools")] == [line]
    assert lines[-1].endswith("GT\t0/1")


def test_pages_of_withdrawn_names_need_no_index_each(directory, cluster):
    """Regression test for H146. `withdraw --batch` indexes all names again for each page
    of withdrawn names, and so can exceed its timeout."""

    def count_index_builds():
        metrics = [fetch_metrics(cluster, name, "coordinator") for name in machines]
        return sum(values.get("fidelis_matrix_index_builds_total", 0) for values in metrics)

    machines = cluster.get_machine_names()
    page_count = 3
    names = [f"S{index}" for index in range((page_count << 18) + 2)]
    ingest_samples(cluster, directory, "wide", names)
    # An erasure's scans would build indexes too.
    cluster.run_command("admin", "pause-maintenance")
    (directory / "names.txt").write_text("\n".join(names[:-1]) + "\n")
    cluster.run_command("withdraw", "--yes", "-S", directory / "names.txt")
    build_count = count_index_builds()
    cluster.run_command("withdraw", "--yes", "--batch=wide")
    # The dry run and the withdrawal may reach different coordinators.
    assert 0 < count_index_builds() - build_count <= 2
    assert "Already withdrawn" in cluster.run_command("withdraw", "--yes", names[0]).stderr
