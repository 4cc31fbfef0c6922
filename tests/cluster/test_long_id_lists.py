"""ID lists that are longer than a site group, which the nodes cache between tasks."""

import json

from harness.vcf_text import format_header

SITE_COUNT = 120_000
# A site group has 256 sites.
LISTED_INDEXES = range(7, SITE_COUNT, 331)


def make_id(index):
    return f"rs{index * 2654435761 % 2**32}"


def test_nodes_search_a_list_that_is_longer_than_a_site_group(cluster, tmp_path):
    row = "chr1\t{}\t{}\tA\tG\t.\t.\t.\tGT\t0/1\n"
    records = "".join(row.format(index + 1, make_id(index)) for index in range(SITE_COUNT))
    (tmp_path / "a.vcf").write_text(format_header(["chr1"], ["first"]) + records)
    cluster.ingest_batch("a", "--extent-size=1", tmp_path / "a.vcf", wait=True)

    def measure_count(indexes, *other_entries):
        (tmp_path / "list.txt").write_text("\n".join([*map(make_id, indexes), *other_entries]))
        options = ["--variants-file", tmp_path / "list.txt", "--stats", tmp_path / "stats.json"]
        lines = cluster.run_command("count", "-H", *options).stdout.splitlines()
        assert [int(line.split()[1]) for line in lines] == [index + 1 for index in indexes]
        return json.loads((tmp_path / "stats.json").read_text())["total_bytes"]

    # For a position with one allele, the client reads the positions, alleles and IDs.
    listed_indexes = set(LISTED_INDEXES)
    rows = [f"chr1 {i + 1} {'G' if i in listed_indexes else 'T'}\n" for i in range(SITE_COUNT)]
    (tmp_path / "list.txt").write_text("".join(["chr pos A1\n", *rows]))
    options = ["--variants-file", tmp_path / "list.txt", "--stats", tmp_path / "stats.json"]
    lines = cluster.run_command("count", "-H", "--force-variants", *options).stdout.splitlines()
    assert len(lines) == len(LISTED_INDEXES)
    client_bytes = json.loads((tmp_path / "stats.json").read_text())["total_bytes"]
    measure_count(LISTED_INDEXES, f"chr1:{LISTED_INDEXES[0] + 1}:A:G")
    assert measure_count(LISTED_INDEXES) < client_bytes / 2
    # Another list of that length must not find the cached one.
    measure_count([index + 1 for index in LISTED_INDEXES])
    cluster.kill_machines(cluster.get_machine_names()[-3:])
    measure_count(LISTED_INDEXES)
