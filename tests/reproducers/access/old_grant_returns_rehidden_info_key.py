"""WDR4, WDR5: a further withdrawal hides the kept INFO keys again, and nodes send no hidden INFO
value once `withdraw` returns.

A reader plans a scan while the first withdrawal's erasure is pending, and repeats a site task with
that grant and `is_grant_renewed` after a second withdrawal. With `--control` the reader plans after
the second withdrawal.
"""

from common import IS_CONTROL, run_reproducer
from raw_requests import SITE_KIND, plan_chunk, run_task

from harness.rpc import encode_fields

MARKER = "KEPT_VALUE"
CORE_AND_INFO_COLUMNS = 0b1000001


def read_first_site(cluster, chunk):
    """Returns the task's error code, and whether its result has the INFO value."""
    error_code, result = run_task(
        cluster,
        chunk,
        {8: encode_fields({2: CORE_AND_INFO_COLUMNS, 7: encode_fields({2: bytes([0, 1])})})},
    )
    return error_code, MARKER.encode() in result


def check_promise(cluster, directory):
    (directory / "batch.vcf").write_text(
        "##fileformat=VCFv4.2\n##contig=<ID=chr1,length=248956422>\n##FORMAT=<ID=GT,Number=1,"
        'Type=String,Description="x">\n'
        '##INFO=<ID=AC,Number=A,Type=Integer,Description="x">\n##INFO=<ID=NOTE,Number=1,'
        'Type=String,Description="x">\n'
        "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\tALICE\tBOB\tCAROL\nchr1\t"
        f"100\t.\tA\tG\t.\t.\tAC=1;NOTE={MARKER}\tGT\t0/0\t0/1\t0/0\n"
    )
    cluster.run_command("ingest", "--batch", "week-1", directory / "batch.vcf")
    cluster.run_command(
        "user", "add", "ada", "--role", "reader", "--output-directory", directory / "ada"
    )
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "--keep-info", "NOTE", "ALICE")
    chunk = plan_chunk(cluster, SITE_KIND, is_grant_renewed=True)
    assert read_first_site(cluster, chunk) == (0, True)
    cluster.run_command("withdraw", "--yes", "BOB")
    assert MARKER not in cluster.run_command("view").stdout
    error_code, has_value = read_first_site(
        cluster, plan_chunk(cluster, SITE_KIND) if IS_CONTROL else chunk
    )
    return (
        has_value,
        f"expected a refusal (error_code=5), actual error_code={error_code} "
        f"has_hidden_value={has_value}",
    )


run_reproducer(check_promise)
