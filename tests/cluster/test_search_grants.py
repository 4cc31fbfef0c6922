"""The searches for distant spellings of one query share their renewed grants."""

import json
import subprocess

from harness.literal_batches import write_literal_batch

SEARCH_COUNT = 300


def test_searches_do_not_renew_their_grants_singly(cluster, tmp_path):
    """Regression test for D115. A withdrawal ends the grants of a running query."""
    for name, first_site in (("a", (1000, "G C")), ("b", (1500, "T TT"))):
        sites = [first_site, *((position, "A G") for position in range(3000, 3020))]
        records = [
            f"{5000 * index + position} {alleles} . . GT" + " 0/1" * 40
            for index in range(SEARCH_COUNT)
            for position, alleles in sites
        ]
        samples = [f"{name}{index}" for index in range(40)]
        cluster.ingest_batch(name, write_literal_batch(tmp_path / "a.vcf", samples, records))
    path = write_literal_batch(tmp_path / "a.vcf", ["c0", "c1"], ["5 A G . . GT 0/1 0/1"])
    cluster.ingest_batch("c", path)
    query = ["view", "-H", "--split-alleles", "--unlisted=reference", "--batch=a,b"]
    expected = cluster.run_command(*query).stdout

    options = ["--memory-limit=2M", "--threads=1"]
    with cluster.start_command(*query, *options, stdout=subprocess.PIPE, text=True) as process:
        # The query then blocks on its pipe.
        first_line = process.stdout.readline()
        cluster.run_command("withdraw", "--yes", "c0")
        is_equal = first_line + process.stdout.read() == expected
    assert process.returncode == 0 and is_equal
    paths = cluster.directory.glob("machines/*/audit/*.jsonl")
    lines = [line for path in paths for line in path.read_text().split("\n")[:-1]]
    renewal_count = sum(json.loads(line)["method"] == "GetGrantsRequest" for line in lines)
    assert renewal_count < SEARCH_COUNT // 10
