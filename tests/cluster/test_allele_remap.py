"""Row identity, and the values that depend on the alleles of a row."""

import struct

import pytest

from harness.ingest_checks import view_bcf_records
from harness.literal_batches import COMMON_KEYS

LOCAL_KEYS = ["FORMAT LAD . Integer", "FORMAT LPL . Integer"]
HAIL_KEYS = ["FORMAT LGT 1 String", "FORMAT LA . Integer", *LOCAL_KEYS]
DRAGEN_KEYS = [*COMMON_KEYS, "FORMAT LAA . String", *LOCAL_KEYS]


def test_spellings_of_one_variant_are_one_row(batches):
    keys = [*COMMON_KEYS, "INFO CHR2 1 String", "INFO POS2 1 Integer"]
    pairs = [
        ("10 ac a . SVLEN=-1", "10 AC A . ."),
        ("20 A <DEL> . END=29;SVLEN=-9;CHR2=chr1", "20 a <DEL> . END=29"),
        ("40 A <INS> . SVLEN=50", "40 A <INS> . SVLEN=60"),
        ("50 A <TRA> . CHR2=chr2;POS2=7", "50 A <TRA> . POS2=7;CHR2=chr2"),
        ("60 A <TRA> . CHR2=chr2;POS2=7", "60 A <TRA> . CHR2=chr2;POS2=8"),
    ]
    for sites in zip(*pairs, strict=True):
        batches.add_batch([f"{site} GT 0/1" for site in sites], keys=keys)
    expected = [(10, 2), (20, 2), (40, 1), (40, 1), (50, 2), (60, 1), (60, 1)]
    for options in ([], ["--no-info"], ["--info=AC"], ["--merge-alleles"], ["--split-alleles"]):
        rows = [row.split() for row in batches.view_cells(*options)]
        assert [(int(row[0]), row.count("0/1")) for row in rows] == expected, options
    rows = [row.split() for row in batches.count_alleles()]
    assert [(int(row[0]), int(row[2])) for row in rows] == expected
    infos = [record.split("\t")[7] for record in batches.cluster.view_records("--info=AC")[1:]]
    assert infos[1:3] == ["END=29;SVLEN=-9;AC=2", "SVLEN=50;AC=1"] and infos[4] == "AC=2"


def test_hail_local_alleles(batches):
    batches.add_batch(["10 A G . . LGT:LA:LAD 0|1:0,1:4,5"], keys=HAIL_KEYS)
    batches.add_batch(
        ["10 A T,C . . LGT:LA:LAD 1/1:0,1:0,9 0/1:0,2:3,6 0/0:.:8 .:.:."], keys=HAIL_KEYS
    )
    assert batches.view_cells("--merge-alleles") == [
        "10 G,T,C 0|1:0|1:0,1:4,5 2/2:1/1:0,2:0,9 0/3:0/1:0,3:3,6 0/0:0/0:.:8 .:.:.:."
    ]
    assert batches.view_cells("--split-alleles")[2] == (
        "10 C 0|0:.:.:. 0/0:0/0:0:0 0/1:0/1:0,1:3,6 0/0:0/0:.:8 .:.:.:."
    )
    assert batches.view_cells("--split-alleles", "--fields=LGT,LA")[1] == (
        "10 T .:. 1/1:0,1 0/0:0 0/0:. .:."
    )
    assert batches.count_alleles() == [
        "10 G 1 8 0.125 1 0 3 0",
        "10 T 2 8 0.25 1 0 1 0",
        "10 C 1 8 0.125 1 0 1 0",
    ]


def test_dragen_local_alleles_as_text(batches):
    fields = "GT:LAA:LAD:LPL"
    batches.add_batch([f"10 A G . . {fields} 0/1:1:4,5:9,0,8"], keys=DRAGEN_KEYS)
    batches.add_batch(
        [f"10 A T,G . . {fields} 1/2:1,2:1,6,7:60,50,40,30,0,20 0/0:.:9:0"], keys=DRAGEN_KEYS
    )
    assert batches.view_cells("--merge-alleles") == [
        "10 G,T 0/1:1:4,5:9,0,8 2/1:2,1:1,6,7:60,50,40,30,0,20 0/0:.:9:0"
    ]
    assert batches.view_cells("--split-alleles") == [
        "10 G 0/1:1:4,5:9,0,8 0/1:1:1,7:60,30,20 0/0:.:9:0",
        "10 T 0/0:.:.:. 1/0:1:1,6:60,50,40 0/0:.:9:0",
    ]
    assert batches.view_cells("--split-alleles", "--fields=LAD") == [
        "10 G 4,5 1,7 9",
        "10 T . 1,6 9",
    ]


def test_variable_number_follows_the_reserved_name_or_another_batch(batches):
    for alternate, number in (("G", "A"), ("T", ".")):
        keys = [*COMMON_KEYS, "FORMAT AD . Integer", "FORMAT PL . Integer"]
        keys += [f"FORMAT VAF {number} Float", "FORMAT SB . Integer"]
        cells = "GT:AD:PL:VAF:SB 0/1:7,8:5,0,6:0.5:1,2"
        batches.add_batch([f"10 A {alternate} . . {cells}"], keys=keys)
    assert batches.view_cells("--merge-alleles") == [
        "10 G,T 0/1:7,8,.:5,0,6,.,.,.:0.5,.:1,2 0/2:7,.,8:5,.,.,0,.,6:.,0.5:1,2"
    ]


@pytest.mark.parametrize(
    ("key", "value", "message"),
    [
        ("DS 1 Float", "0.9", "Number is not A, R or G"),
        ("LAD . Integer", "3,4", "neither LAA nor LA"),
        ("LAA . String", "T", "not indexes"),
        ("LAA . String", "2", "not indexes"),
        ("AD . Integer", "1,2,3", "value_count=3"),
    ],
)
def test_field_that_cannot_be_remapped_is_refused_by_name(batches, key, value, message):
    name = key.split()[0]
    batches.add_batch(["10 A G . . GT 0/1"])
    batches.add_batch([f"10 A T . . GT:{name} 0/1:{value}"], keys=[*COMMON_KEYS, f"FORMAT {key}"])
    with pytest.raises(RuntimeError, match=f"chr1:10.*FORMAT/{name}.*{message}"):
        batches.view_cells("--merge-alleles")
    assert batches.view_cells("--merge-alleles", "--fields=GT") == ["10 G,T 0/1 0/2"]


def test_info_is_kept_where_the_batches_agree(batches):
    keys = [*COMMON_KEYS, "INFO DP 1 Integer", "INFO MQ 1 Float", "INFO SCORE A Integer"]
    keys += ["INFO BASE R String", "INFO AF A Float"]
    first = ["10 A G . DP=5;MQ=60;SCORE=300;BASE=a,g;AF=0.5", "20 A G . SCORE=1"]
    second = ["10 A T,G . DP=6;MQ=60;SCORE=2,300;BASE=a,t,g;AF=0.5,0", "20 A G,T . SCORE=3,4"]
    for sites in (first, second):
        batches.add_batch([f"{site} GT 0/1" for site in sites], keys=keys)
    assert batches.view_info("--merge-alleles") == [
        "MQ=60;SCORE=300,2;BASE=a,g,t;AC=1,1;AN=4;AF=0.25,0.25;N_UNLISTED=0",
        "AC=2,0;AN=4;AF=0.5,0;N_UNLISTED=0",
    ]
    assert [info.partition("AC=")[0] for info in batches.view_info("--split-alleles")] == [
        "MQ=60;SCORE=300;BASE=a,g;",
        "DP=6;MQ=60;SCORE=2;BASE=a,t;",
        "",
        "SCORE=4;",
    ]


def test_split_rows_of_one_batch_are_trimmed_and_sorted(batches):
    batches.add_batch(["10 CAT CAG,C,<*> . END=12 GT 1|2", "11 A G . . GT 0/1", "13 A . . . GT 0"])
    assert batches.view_cells("--split-alleles") == ["10 C 0|1", "11 G 0/1", "12 G 1|0"]
    assert batches.view_cells("--split-alleles", "-G", "-r", "chr1:12") == ["10 C", "12 G"]


def test_non_reference_keeps_rows_without_genotypes(batches):
    records = ["10 A G . . DS 1.9", "20 A G . . GT 0/0", "30 A G . . GT 0/1"]
    batches.add_batch(records, keys=[*COMMON_KEYS, "FORMAT DS A Float"])
    assert batches.view_cells("--non-reference", "-G") == ["10 G", "30 G"]
    batches.add_batch(["10 A G . . GT 0/0", "20 A G . . GT 0/0"])
    assert batches.view_cells("--non-reference", "-G") == ["10 G", "30 G"]


def list_genotype_types(batches, *options):
    data = batches.cluster.run_command("view", "-Ou", *options, text=False).stdout
    offset = 9 + int.from_bytes(data[5:9], "little")
    types = set()
    while offset < len(data):
        site_size, fields_size = struct.unpack_from("<II", data, offset)
        # GT is the first field, and its key takes two bytes.
        types.add(data[offset + 8 + site_size + 2] & 7)
        offset += 8 + site_size + fields_size
    return types


def test_genotypes_have_the_narrowest_bcf_type(batches):
    alternates = ",".join("A" + "C" * length for length in range(1, 71))
    batches.add_batch([f"10 A {alternates} . . GT:GQ 0/70:5 1/2:20"])
    batches.add_batch(["10 A AC . . GT:GQ 0/1:20"])
    assert list_genotype_types(batches, "--split-alleles") == {1}
    assert list_genotype_types(batches, "--merge-alleles") == {2}
    assert list_genotype_types(batches, "--merge-alleles", "-s", f"^{batches.names[0]}-0") == {1}


@pytest.mark.parametrize(
    "infos", [["AC=1;DP=7;AN=4", "DP=8", "AN=4;AC=1"], ["AC=1;AN=4", "AN=4", "."]]
)
def test_subset_counts_keep_the_key_order_of_each_record(batches, infos):
    keys = [*COMMON_KEYS, "INFO AC A Integer", "INFO AN 1 Integer", "INFO DP 1 Integer"]
    records = [f"{1 + index} A C . {infos[index % 3]} GT {index % 2}/1 0/0" for index in range(200)]
    batches.add_batch(records, keys=keys)
    expected = [
        infos[index % 3].replace("AC=1", f"AC={1 + index % 2}").replace("AN=4", "AN=2")
        for index in range(200)
    ]
    selection = ["-s", f"{batches.names[0]}-0"]
    for rows in (
        batches.cluster.view_records(*selection),
        view_bcf_records(batches.cluster, *selection),
    ):
        assert [row.split("\t")[7] for row in rows[1:]] == expected
