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

    def measure_count(indexes):
        (tmp_path / "list.txt").write_text("\n".join(map(make_id, indexes)))
        options = ["--variants-file", tmp_path / "list.txt", "--stats", tmp_path / "stats.json"]
        lines = cluster.run_command("count", "-H", *options).stdout.splitlines()
        assert [int(line.split()[1]) for line in lines] == [index + 1 for index in indexes]
        return json.loads((tmp_path / "stats.json").read_text())["total_bytes"]

    # A search by the client would read the site columns, as this does.
    cluster.run_command("view", "-G", "--no-info", "--stats", tmp_path / "stats.json")
    client_bytes = json.loads((tmp_path / "stats.json").read_text())["bytes_read"]["total"]
    assert measure_count(LISTED_INDEXES) < client_bytes / 2
    # Another list of that length must not find the cached one.
    measure_count([index + 1 for index in LISTED_INDEXES])
    cluster.kill_machines(cluster.get_machine_names()[-3:])
    measure_count(LISTED_INDEXES)
