"""A key whose ID has a withdrawn name is renamed, and its former name omits no value silently."""

import pytest

import fidelis
from harness.literal_batches import COMMON_KEYS, write_literal_batch

KEYS = [*COMMON_KEYS, "FORMAT XQ_bob_2 1 Integer", "INFO DP_bob_2 1 Integer"]


def test_former_name_of_a_key_is_refused(cluster, tmp_path):
    """Regression test for W224. Batch c keeps the keys, which have the name of its sample."""
    path = write_literal_batch(tmp_path / "a.vcf", ["bob", "ann"], ["1 A G . . GT 0/1 0/1"])
    cluster.ingest_batch("a", path)
    for name, sample, position in (("b", "sibling", 1), ("c", "bob_2", 2)):
        records = [f"{position} A G . DP_bob_2={position} GT:XQ_bob_2 0/1:{position}"]
        path = write_literal_batch(tmp_path / "a.vcf", [sample], records, KEYS)
        cluster.ingest_batch(name, "--unlisted=reference", path)
    with fidelis.connect(cluster.config_path) as client:
        dataset = client.open_dataset(samples=["sibling", "bob_2"])
        cluster.run_command("withdraw", "--yes", "bob")
        assert dataset["call_genotype"].values.sum() == 2
        for name in ("call_XQ_bob_2", "variant_DP_bob_2"):
            with pytest.raises(fidelis.ConflictError, match="has renamed"):
                dataset[name].compute()

        dataset = client.open_dataset(samples=["sibling", "bob_2"])
        assert dataset["call_XQ_bob_2"].values.tolist() == [[-1, -1], [-1, 2]]
        (name,) = (
            name for name in dataset if name.startswith("call_Hidden_") and "mask" not in name
        )
        assert dataset[name].values.tolist() == [[1, -1], [-1, -1]]
    for query in ("view --fields=GT,XQ_bob_2", "view --info=DP_bob_2", "calls --fields=XQ_bob_2"):
        result = cluster.run_command(*query.split(), "--batch=b,c", check=False)
        assert result.returncode == 1 and "has renamed" in result.stderr, query
        cluster.run_command(*query.split(), "--batch=c")
    cluster.run_command("view", "--batch=b,c", f"--fields=XQ_bob_2,{name.removeprefix('call_')}")
