"""API4: a chunk of GT refuses the memory limit that the opening and read() accept.

Each batch has a part with annotated sites and a larger part without. The opening takes the mean
site size of both, and a chunk that of its own part. In the control no site is annotated.
"""

import random

from regression.interfaces.common import define_key, run_reproducer, write_vcf

import fidelis

BATCH_COUNT = 40
LIMIT_BYTES = 128 << 20


def check_promise(cluster, directory, is_control):
    generator = random.Random(1)
    values = ["." if is_control else f"CSQ={generator.randbytes(500).hex()}" for _ in range(4000)]
    parts = [
        [f"chr1 {10 * index + 1} . A C . . {info} GT 0/1" for index, info in enumerate(values)],
        [f"chr2 {10 * index + 1} . A C . . . GT 0/1" for index in range(20_000)],
    ]
    lines = [define_key("INFO", "CSQ", 1, "String")]
    for index in range(BATCH_COUNT):
        for part_number, records in enumerate(parts, 1):
            path = write_vcf(directory / "part.vcf", [f"S{index}"], records, lines)
            cluster.ingest_batch(f"b{index}", "--threads=2", f"--part={part_number}/2", path)
        cluster.ingest_batch(f"b{index}", "--commit")
    client = fidelis.connect(cluster.config_path, thread_count=2)
    options = {"info": False, "unlisted": "missing", "memory_limit_bytes": LIMIT_BYTES}
    expected = client.read(**options)["call_genotype"]
    dataset = client.open_dataset(chunk_row_count=4000, **options)
    try:
        actual = dataset["call_genotype"].compute(scheduler="synchronous").values
    except fidelis.InvalidArgumentError as error:
        return True, repr(error)
    return not (actual == expected).all(), f"{actual.shape=}"


run_reproducer(check_promise)
