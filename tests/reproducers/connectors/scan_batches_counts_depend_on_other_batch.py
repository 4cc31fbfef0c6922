"""PY5: scan_batches() returns the same INFO for a batch, whichever other batches are selected.

The batch was cut from a larger joint call, whose AC and AN it still has. They are returned as
stored if the batch is selected alone, and recomputed beside another batch. In the control the
stored values are those of the batch's own calls.
"""

from common import IS_CONTROL, run_reproducer
from connectors_helpers import write_records

import fidelis

HEADER_LINES = [
    '##INFO=<ID=AC,Number=A,Type=Integer,Description="Allele count">',
    '##INFO=<ID=AN,Number=1,Type=Integer,Description="Allele number">',
]


def check_promise(cluster, directory):
    info = "AC=1;AN=4" if IS_CONTROL else "AC=9;AN=100"
    for name in ("first", "second"):
        records = [f"chr1 100 . A C . . {info} GT 0/1 0/0"]
        path = write_records(
            directory / f"{name}.vcf", [f"{name}1", f"{name}2"], records, header_lines=HEADER_LINES
        )
        cluster.run_command("ingest", "--batch", name, path)
    with fidelis.connect(cluster.directory / "client.toml") as client:
        alone, beside_second = (
            [
                (rows["variant_AC"].tolist(), rows["variant_AN"].tolist())
                for rows in client.scan_batches(batches=batch_names)
                if rows.batch_name == "first"
            ]
            for batch_names in (["first"], ["first", "second"])
        )
    return alone != beside_second, f"AC and AN of batch first: {alone=} {beside_second=}"


run_reproducer(check_promise)
