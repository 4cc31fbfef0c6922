"""API4: open_dataset() returns what read().to_xarray() would.

On an unchanged store, computing the dataset raises ConflictError where read() succeeds:

1. Local alleles (DRAGEN's LAA and LAD) with split_alleles: a chunk reads LAD without LAA.
2. A triploid PL with split_alleles: a chunk reads PL without GT.
3. INFO/AC with Number=., as in VCF 4.0, for some of a batch's samples at a multi-allelic site.
4. An INFO key that is renamed because another key's mask has its name.

The control uses AD, a diploid PL, Number=A and a name without a collision.
"""

from common import define_key, run_reproducer, write_vcf

import fidelis

# The key definitions, the columns from INFO to the first cell, and whether alleles are split.
CASES = [
    (["FORMAT LAA . Integer", "FORMAT LAD . Integer"], ". GT:LAA:LAD 0/2:2:9,7", True),
    (["FORMAT PL G Integer"], ". GT:PL 0/1/2:9,8,7,6,5,0,3,2,1,4", True),
    (["INFO AC . Integer"], "AC=3,3 GT 1/2", False),
    (["INFO DP 1 Integer", "INFO DP_mask 1 Integer"], "DP=5;DP_mask=3 GT 1/2", False),
]
CONTROL_CASES = [
    (["FORMAT AD R Integer"], ". GT:AD 0/2:9,0,7", True),
    (["FORMAT PL G Integer"], ". GT:PL 1/2:9,8,7,6,0,5", True),
    (["INFO AC A Integer"], "AC=3,3 GT 1/2", False),
    (["INFO DP 1 Integer", "INFO DP_other 1 Integer"], "DP=5;DP_other=3 GT 1/2", False),
]


def check_promise(cluster, directory, is_control):
    client = fidelis.connect(cluster.config_path, thread_count=2)
    failures = []
    for number, (keys, columns, is_split) in enumerate(CONTROL_CASES if is_control else CASES, 1):
        samples = [f"S{number}_{index}" for index in range(3)]
        record = f"chr1 100 . A G,T . . {columns}" + 2 * f" {columns.split()[-1]}"
        header_lines = [define_key(*key.split()) for key in keys]
        path = write_vcf(directory / f"{number}.vcf", samples, [record], header_lines)
        cluster.ingest_batch(f"case-{number}", path)
        options = {"samples": samples[:2], "split_alleles": is_split}
        expected = client.read(**options).to_xarray()
        try:
            dataset = client.open_dataset(**options).compute()[list(expected)]
        except fidelis.FidelisError as error:
            failures.append(f"case {number}: {error!r}")
            continue
        unpadded = dataset.isel({name: slice(size) for name, size in expected.sizes.items()})
        if not unpadded.equals(expected):
            failures.append(f"case {number}: other values")
    return bool(failures), "; ".join(failures) or "all datasets equal read()"


if __name__ == "__main__":
    run_reproducer(check_promise)
