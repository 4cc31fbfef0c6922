"""Keys and values that the conventions of VCF Zarr could hide."""

import pytest

import fidelis

VCF_TEXT = """##fileformat=VCFv4.2
##INFO=<ID=length,Number=1,Type=Integer,Description="">
##INFO=<ID=SVLEN,Number=A,Type=Integer,Description="">
##FORMAT=<ID=genotype,Number=1,Type=Integer,Description="">
##FORMAT=<ID=X,Number=.,Type=Integer,Description="">
##FORMAT=<ID=X_mask,Number=1,Type=Integer,Description="">
#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT A B
1 5 . AT A . . length=9;SVLEN=-1 GT:AD:genotype:X:X_mask 0/1:100,100:5:-2,-1:7 0/0:3,0:6:.:8
1 9 . A G . . . GT 1/1 0/0
""".replace(" ", "\t")


@pytest.fixture(scope="module")
def client(start_module_cluster):
    cluster = start_module_cluster()
    cluster.run_command("ingest", "--batch=a", "--commit-at-eof", "-", input=VCF_TEXT)
    with fidelis.connect(cluster.config_path) as client:
        yield client


def test_keys_do_not_replace_other_arrays(client):
    arrays = client.read("1:5")
    assert arrays["call_genotype"].tolist() == [[[0, 1], [0, 0]]]
    assert arrays["call_FORMAT_genotype"].tolist() == [[5, 6]]
    assert arrays["call_FORMAT_X_mask"].tolist() == [[7, 8]]
    assert arrays["variant_length"].tolist() == [2]
    assert arrays["variant_INFO_length"].tolist() == [9]


def test_sum_of_depths_does_not_overflow(client):
    depths = client.read("1:5")["call_AD"]
    assert (depths[..., 0] + depths[..., 1]).tolist() == [[200, 3]]


def test_mask_tells_stored_values_from_sentinels(client):
    arrays = client.read()
    assert arrays["variant_SVLEN"].tolist() == [[-1], [-1]]
    assert arrays["variant_SVLEN_mask"].tolist() == [[False], [True]]
    assert arrays["call_X"][~arrays["call_X_mask"]].tolist() == [-2, -1]
    assert "call_AD_mask" not in arrays


def test_force_samples_skips_unknown_names(client):
    assert client.read(samples="X,B", force_samples=True)["sample_id"].tolist() == ["B"]
    assert client.count(samples="X,A", force_samples=True)["AC"].tolist() == [1, 2]
