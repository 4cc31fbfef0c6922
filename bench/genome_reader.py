"""Reads one sample through Python, for genome_speed.py, and prints the cost and a checksum.

It uses only the interface of version 0.1.0, so that it runs with either version's module.
"""

import argparse
import json
import time
import zlib
from collections.abc import Iterable

import numpy as np

import fidelis


def compute_checksums(blocks: Iterable[fidelis.Arrays]) -> dict[str, int]:
    """Returns a CRC per array, which depends neither on the blocks nor on their padding."""
    checksums: dict[str, int] = {}
    for arrays in blocks:
        for name, values in arrays.items():
            if arrays.dimensions[name][0] != "variants" or name.endswith(("_mask", "_AF")):
                continue
            if values.dtype == object:
                data = "".join(values.ravel()).encode()
            elif values.dtype == np.float32:
                data = values[~np.isnan(values)].tobytes()
            else:
                data = values[values >= 0].astype(np.int32).tobytes()
            checksums[name] = zlib.crc32(data, checksums.get(name, 0))
    return checksums


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("method", choices=["scan", "scan-strings", "read", "check"])
    parser.add_argument("sample")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--regions", help="of the check")
    arguments = parser.parse_args()
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    start_thread_time = time.thread_time()
    with fidelis.connect(thread_count=arguments.threads) as client:
        if arguments.method == "check":
            blocks = client.scan(regions=arguments.regions, samples=arguments.sample)
            print(json.dumps(compute_checksums(blocks)))
            return
        if arguments.method == "read":
            row_count = len(client.read(samples=arguments.sample)["call_genotype"])
        else:
            names = ["variant_id", "variant_allele"] if arguments.method == "scan-strings" else []
            row_count = 0
            for arrays in client.scan(samples=arguments.sample):
                assert len({len(arrays[name]) for name in ["call_genotype", *names]}) == 1
                row_count += len(arrays["call_genotype"])
        usage = {
            "row_count": row_count,
            "seconds": time.monotonic() - start_time,
            "cpu_seconds": time.process_time() - start_cpu_time,
            "thread_seconds": time.thread_time() - start_thread_time,
        }
    print(json.dumps(usage))


if __name__ == "__main__":
    main()
