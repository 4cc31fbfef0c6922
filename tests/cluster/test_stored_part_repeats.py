"""Repeats of the parts of tests/fixtures/write_stored_dictionaries.py."""

import gzip
import re

from harness import REPOSITORY_DIRECTORY, Cluster
from harness.ingest_parts import PartedBatch
from harness.stored_deployment import lock_fixed_ports, restore_deployment


def swap_indexes(content, names):
    """Swaps the IDX attributes of two header lines of uncompressed BCF."""
    first, second = (re.search(rb"<ID=%s,.*?IDX=(\d)>" % name, content).start(1) for name in names)
    swapped = bytearray(content)
    swapped[first], swapped[second] = content[second], content[first]
    return swapped


def test_repeat_with_another_bcf_dictionary_is_refused(tmp_path):
    archive_path = REPOSITORY_DIRECTORY / "tests/fixtures/format-2/dictionaries.tar.xz"
    restore_deployment(archive_path, tmp_path)
    with lock_fixed_ports(), Cluster(tmp_path, machine_count=7) as cluster:
        for name in ("committed", "finished"):
            batch = PartedBatch(cluster, name)
            batch.paths = sorted(tmp_path.glob(f"inputs/{name}-*"))
            for part_number in (1, 2):
                assert "already saved" in batch.ingest_part(part_number)
            content = gzip.decompress(batch.paths[1].read_bytes())
            for names in [(b"chr1", b"chr2"), (b"DP", b"GQ"), (b"X1", b"X2")]:
                (tmp_path / "swapped.bcf").write_bytes(swap_indexes(content, names))
                refusal = batch.get_refusal("--part=2/2", tmp_path / "swapped.bcf")
                assert "other contigs, keys or phases" in refusal
