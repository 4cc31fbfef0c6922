"""After any withdrawal, no split dataset of a batch with LAD can be opened (API4, WDR2)."""

from common import define_key, run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    keys = [define_key("FORMAT", name, ".", "Integer") for name in ("LAA", "LAD")]
    records = ["chr1 100 . A G,T . . . GT:LAA:LAD 0/1:1:3,4 2/2:2:0,5 0/0:.:9"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["A1", "A2", "A3"], records, keys))
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        if not is_control:
            client.withdraw(["A3"], confirm=True)
        cluster.wait_for_chunks()
        expected = client.read(split_alleles=True)["call_LAD"].tolist()
        try:
            depths = client.open_dataset(split_alleles=True)["call_LAD"].values.tolist()
        except fidelis.FidelisError as error:
            return True, f"read() succeeds, but open_dataset() raises {error!r}"
    return depths != expected, f"call_LAD={depths}, expected {expected}"


run_reproducer(check_promise)
