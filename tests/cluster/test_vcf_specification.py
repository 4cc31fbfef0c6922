"""The parts of VCF 4.5 that decide what a merged or split row means."""

import itertools

import pytest

from harness.literal_batches import COMMON_KEYS

LOCAL_KEYS = ["FORMAT LAA . Integer", "FORMAT LAD LR Integer", "FORMAT LPL LG Integer"]


def list_calls(batches, *options):
    """Returns "ALT CELL..." per carrier."""
    return [" ".join([row[3], *row[5:]]) for row in batches.run_query("calls", *options)[0]]


def list_stored_info(batches, *options):
    return [info.partition("AC=")[0] for info in batches.view_info(*options)]


def format_likelihoods(alleles, ploidy, known_alleles="AGTC"):
    """Each value encodes its genotype, whatever the order of `alleles`."""
    calls = itertools.combinations_with_replacement(range(len(alleles)), ploidy)
    bases = [[alleles[index] for index in call] for call in sorted(calls, key=lambda c: c[::-1])]
    return ",".join(
        str(sum(10 ** "AGTC".index(base) for base in call))
        if set(call) <= set(known_alleles)
        else "."
        for call in bases
    )


def test_likelihoods_follow_the_ploidy_of_each_call(batches):
    def format_cells(calls, alleles, known_alleles="AGTC"):
        return " ".join(
            f"{call}:{format_likelihoods(alleles, call.count('/') + 1, known_alleles)}"
            for call in calls
        )

    keys = [*COMMON_KEYS, "FORMAT PL G Integer"]
    batches.add_batch([f"10 A C,T . . GT:PL {format_cells(['0/0'], 'ACT')}"], keys=keys)
    stored_cells = format_cells(["1", "0/2", "0/1/2", "0/0/2/2"], "AGT")
    batches.add_batch([f"10 A G,T . . GT:PL {stored_cells}"], keys=keys)
    merged_cells = format_cells(["3", "0/2", "0/3/2", "0/0/2/2"], "ACTG", "AGT")
    assert batches.view_cells("--merge-alleles") == [
        f"10 C,T,G {format_cells(['0/0'], 'ACTG', 'ACT')} {merged_cells}"
    ]
    split_calls = ["0/0", "0", "0/1", "0/0/1", "0/0/1/1"]
    assert batches.view_cells("--split-alleles")[1] == f"10 T {format_cells(split_calls, 'AT')}"
    assert list_calls(batches)[:3] == [
        "T 0/1 2,101,200",
        "T 0/0/1 3,102,201,300",
        "T 0/0/1/1 4,103,202,301,400",
    ]


def test_record_without_alt_keeps_its_ploidy_when_merged(batches):
    keys = [*COMMON_KEYS, "FORMAT PL G Integer"]
    batches.add_batch(["10 A . . . GT:PL 0:7 0/0:8"], keys=keys)
    batches.add_batch(["10 A G . . GT:PL 1:9,0"], keys=keys)
    assert batches.view_cells("--merge-alleles") == ["10 G 0:7,. 0/0:8,.,. 1:9,0"]


def test_local_fields_of_any_ploidy_and_without_values(batches):
    records = [
        "10 A G,T,C . . GT:LAA:LPL 0/3/3:3,1:0,1,2,3,4,5,6,7,8,9",
        "20 A G,T . . GT:LAD 0/2:.",
    ]
    batches.add_batch(records, keys=[*COMMON_KEYS, *LOCAL_KEYS])
    assert batches.view_cells("--split-alleles") == [
        "10 G 0/0/0:1:0,4,7,9",
        "10 T 0/0/0:.:0",
        "10 C 0/1/1:1:0,1,2,3",
        "20 G 0/0:.",
        "20 T 0/1:.",
    ]
    assert list_calls(batches, "--fields=LAD,LPL") == ["C . 0,1,2,3", "T . ."]


def test_base_modifications_are_refused_where_the_bases_change(batches):
    records = [
        "10 C T . . GT:M5mC 0/1:0.5",
        "20 C T,G . . GT:M5mC 0/2:0.1,0.8",
        "30 CAC CTC . . GT:M5mC 0/1:0.1,0.2,0.3,0.4",
        "40 C T,G . . GT:M5mC 0/2:.",
    ]
    batches.add_batch(records, keys=[*COMMON_KEYS, "FORMAT M5mC M Float"])
    regions = ["-r", "chr1:10,chr1:40"]
    assert list_calls(batches, *regions) == ["T 0/1 0.5", "G 0/1 ."]
    assert batches.view_cells("--split-alleles", *regions)[0] == "10 T 0/1:0.5"
    for command, region in itertools.product(
        (["calls"], ["view", "--split-alleles"]), ("chr1:20", "chr1:31")
    ):
        with pytest.raises(RuntimeError, match=r"FORMAT/M5mC.*bases of the stored alleles"):
            batches.run_query(*command, "-r", region)


def test_structural_info_follows_its_allele(batches):
    keys = [*COMMON_KEYS, "INFO CIPOS . Integer", "INFO MEINFO . String"]
    keys += ["INFO RN A Integer", "INFO RUS . String"]
    records = [
        "10 A <DEL>,<DUP> . SVLEN=10,20;CIPOS=-5,5,-9,9;MEINFO=a,1,2,+,b,3,4,- GT 1/2",
        "100 T <CNV:TR>,<CNV:TR> . SVLEN=30,30;RN=1,2;RUS=CAG,CA,TG GT 1|2",
    ]
    batches.add_batch(records, keys=keys)
    assert list_stored_info(batches, "--split-alleles") == [
        "SVLEN=10;CIPOS=-5,5;MEINFO=a,1,2,+;",
        "SVLEN=20;CIPOS=-9,9;MEINFO=b,3,4,-;",
        "SVLEN=30;RN=1;RUS=CAG;",
        "SVLEN=30;RN=2;RUS=CA,TG;",
    ]


def test_symbolic_alleles_merge_only_with_those_of_their_length(batches):
    pairs = [
        ("10 A <DEL>,<DUP> . SVLEN=10,20", "10 A <DEL> . SVLEN=20"),
        ("100 A <DEL>,<DEL> . SVLEN=10,20", "100 A <DEL>,<DEL> . SVLEN=20,10"),
        ("200 A <INS>,<INS> . SVLEN=1,23", "200 A <INS>,<INS> . SVLEN=12,3"),
        ("300 A <DEL>,<DUP> . SVLEN=10,10", "300 A <DEL>,<INV> . SVLEN=10,10"),
    ]
    for sites in zip(*pairs, strict=True):
        batches.add_batch([f"{site} GT 0/1" for site in sites])
    separate_lengths = [f"{site.split()[-1]};" for pair in pairs[:3] for site in pair]
    assert list_stored_info(batches, "--merge-alleles") == [*separate_lengths, "SVLEN=10,10,10;"]


def test_block_that_starts_at_a_variant_covers_its_sample(batches):
    records = ["5 A <*> . . GT:LEN 0/0:5 0/0:5 0/0:5", "10 A G,<*> . . GT:LEN 0/1:. 0/0:10 0/0:5"]
    batches.add_batch(records, keys=[*COMMON_KEYS, "FORMAT LEN 1 Integer"])
    batches.add_batch(["14 A T . . GT 0/1", "19 A T . . GT 0/1", "20 A T . . GT 0/1"])
    assert batches.view_cells("--split-alleles", "-r", "chr1:11-20") == [
        "14 T ./. 0/0 0/0 0/1",
        "19 T ./. 0/0 ./. 0/1",
        "20 T ./. ./. ./. 0/1",
    ]
    assert [row.split()[3] for row in batches.count_alleles("-r", "chr1:11-20")] == ["6", "4", "2"]


def test_first_value_of_a_repeated_info_key_is_compared(batches):
    pairs = [
        ("DP=1;DP=2;MQ=4", "DP=2;MQ=4"),
        ("DP=1;DP=2;MQ=4", "DP=1;DP=3;MQ=4"),
        ("DP=3;MQ=4", "DP=3;DP=3;MQ=4"),
        ("DP=3;MQ=4", "DP=2;DP=3;MQ=4"),
    ]
    keys = [*COMMON_KEYS, "INFO DP 1 Integer", "INFO MQ 1 Integer"]
    for infos in zip(*pairs, strict=True):
        records = [f"{10 + index} A G . {info} GT 0/1" for index, info in enumerate(infos)]
        batches.add_batch(records, keys=keys)
    assert list_stored_info(batches) == ["MQ=4;", "DP=1;MQ=4;", "DP=3;MQ=4;", "MQ=4;"]
