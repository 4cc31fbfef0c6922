"""Scans all fields of a region through Python, for one_query.py."""

import argparse

import fidelis

ARRAY_NAMES = ("call_genotype", "call_AD", "call_DP", "call_GQ", "call_PL")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-r", dest="region", required=True)
    parser.add_argument("--batch", required=True)
    parser.add_argument("--method", choices=["scan", "scan_batches"], default="scan")
    parser.add_argument("--sum", action="store_true", help="print the sum of all values")
    arguments = parser.parse_args()
    value_sum = 0
    with fidelis.connect() as client:
        for block in getattr(client, arguments.method)(arguments.region, batches=arguments.batch):
            arrays = [block[name] for name in ARRAY_NAMES]
            if arguments.sum:
                value_sum += sum(int(row.clip(0).sum()) for values in arrays for row in values)
    print(value_sum)


if __name__ == "__main__":
    main()
