"""Variant lists and frequency filters on a real joint call in batches, against bcftools and plink2.

The cluster has 3 machines down, and the withdrawal of WITHDRAWN_COUNT samples is pending. The joint
call lacks those samples.
"""

import gzip
import itertools
import pickle
import random
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pytest

import fidelis
from harness import SHARED_INPUT_DIRECTORY, Cluster, run_program
from harness.split_cohort import trim_allele

SOURCE_PATH = SHARED_INPUT_DIRECTORY / "public" / "real" / "vcflib_1kg_phase3_2504s_chr22.vcf.gz"
BATCH_COUNT = 4
SAMPLE_COUNT = 400
WITHDRAWN_COUNT = 9
ROW_FORMAT = "%CHROM %POS %REF %ALT[ %GT]\n"

pytestmark = [
    pytest.mark.skipif(not SOURCE_PATH.exists(), reason=f"{SOURCE_PATH} is absent"),
    pytest.mark.filterwarnings("ignore:a withdrawal has hidden"),
]


class Store(NamedTuple):
    cluster: Cluster
    # The split rows that a remaining sample carries, with the remaining samples.
    joint_path: Path
    samples: list[str]


def write_joint_call(path):
    """Keeps the records that overlap no other, in which no derived cell differs from the caller's.

    Every fifth record gets missing calls.
    """
    generator = random.Random(1)
    with gzip.open(SOURCE_PATH, "rt") as file:
        lines = list(itertools.islice(file, 4000))
    header = [line for line in lines if line.startswith("##") and not line.startswith("##contig")]
    columns, *records = (
        line.split("\t")[: 9 + SAMPLE_COUNT] for line in lines if not line.startswith("##")
    )
    records = [record for record in records if "<" not in record[4]]
    kept_records = []
    end = 0
    for record, following in itertools.pairwise(records):
        start, previous_end = int(record[1]), end
        end = max(end, start + len(record[3]))
        if previous_end > start or end > int(following[1]):
            continue
        record[7] = "."
        if len(kept_records) % 5 == 0:
            for index in generator.sample(range(SAMPLE_COUNT), generator.randrange(12)):
                record[9 + index] = "./."
        kept_records.append(record)
    rows = ["\t".join(row) + "\n" for row in [columns, *kept_records]]
    path.write_text("".join([*header, "##contig=<ID=22,length=51304566>\n", *rows]))
    return columns[9:]


def run_pipeline(text):
    return run_program("bash", "-o", "pipefail", "-c", text).stdout


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    directory = tmp_path_factory.mktemp("input")
    source_path = directory / "source.vcf"
    samples = write_joint_call(source_path)
    batch_size = SAMPLE_COUNT // BATCH_COUNT
    for index in range(BATCH_COUNT):
        names = ",".join(samples[index * batch_size : (index + 1) * batch_size])
        path = directory / f"batch{index}.bcf"
        run_pipeline(
            f"bcftools view -a -s {names} -Ou {source_path} |"
            f""" bcftools view -i 'GT="alt" || GT="mis"' -o {path}"""
        )
        cluster.ingest_batch(path.stem, "--unlisted=reference", "--samples-per-tile=32", path)
    cluster.run_command("freeze", "create", "all")
    cluster.wait_for_chunks()
    cluster.run_command("admin", "pause-maintenance")
    withdrawn = samples[batch_size : batch_size + WITHDRAWN_COUNT]
    cluster.run_command("withdraw", "--yes", *withdrawn)
    cluster.kill_machines(cluster.get_machine_names()[-3:])
    joint_path = directory / "joint.bcf"
    run_pipeline(
        f"bcftools norm -m- -Ou {source_path} | bcftools view -s ^{','.join(withdrawn)} -Ou |"
        f" bcftools view -c1 -o {joint_path} && bcftools index {joint_path}"
    )
    return Store(cluster, joint_path, [name for name in samples if name not in withdrawn])


@pytest.fixture(scope="module")
def client(store):
    return fidelis.connect(store.cluster.config_path, thread_count=2)


def query_rows(path, *options):
    """Maps each trimmed allele to its unphased calls."""
    rows = {}
    text = run_program("bcftools", "query", "-f", ROW_FORMAT, *options, path).stdout
    for line in text.replace("|", "/").splitlines():
        contig, position, reference, alternate, *calls = line.split()
        rows[contig, *trim_allele(int(position), reference, alternate)] = calls
    return rows


def view_rows(store, directory, *options):
    store.cluster.run_command("view", "-Ob0", "-o", directory / "view.bcf", *options)
    return query_rows(directory / "view.bcf")


def read_table(store, *arguments):
    lines = store.cluster.run_command(*arguments, "-H").stdout.splitlines()
    return [
        ((contig, int(position), reference, alternate), rest)
        for contig, position, reference, alternate, *rest in map(str.split, lines)
    ]


def check_all_commands(store, directory, expected, *options):
    assert len(expected) > 5
    assert view_rows(store, directory, "--split-alleles", *options) == expected
    counts = {allele: row[:2] for allele, row in read_table(store, "count", *options)}
    texts = {allele: "".join(calls) for allele, calls in expected.items()}
    assert counts == {
        allele: [str(text.count("1")), str(text.count("1") + text.count("0"))]
        for allele, text in texts.items()
    }
    assert {(allele, row[0]) for allele, row in read_table(store, "calls", *options)} == {
        (allele, sample)
        for allele, calls in expected.items()
        for sample, call in zip(store.samples, calls, strict=True)
        if "1" in call
    }
    store.cluster.run_command("view", "--split-alleles", "-o", directory / "view.pgen", *options)
    variants = [line.split() for line in (directory / "view.pvar").open() if line[0] != "#"]
    assert {(row[0], int(row[1]), *row[3:5]) for row in variants} == set(expected)


def write_sites(store, path, step):
    lines = run_program("bcftools", "view", "-G", store.joint_path).stdout.splitlines(keepends=True)
    header = [line for line in lines if line.startswith("#")]
    path.write_text("".join(header + lines[len(header) :: step]))
    return path


def test_variants_of_a_vcf_equal_bcftools_isec(store, tmp_path):
    sites_path = write_sites(store, tmp_path / "sites.vcf", 3)
    run_pipeline(
        f"cd {tmp_path} && bcftools view -o sites.bcf sites.vcf && bcftools index sites.bcf &&"
        f" bcftools isec -c none -n=2 -w1 -o isec.vcf {store.joint_path} sites.bcf"
    )
    expected = query_rows(tmp_path / "isec.vcf")
    check_all_commands(store, tmp_path, expected, "--variants-file", sites_path)


def test_ids_and_plink_files_equal_plink2_extract(store, tmp_path):
    ids = run_program("bcftools", "query", "-f", "%ID\n", store.joint_path).stdout.split()
    listed_ids = [name for name in ids if ";" not in name and ids.count(name) > 1] + ids[::7]
    (tmp_path / "ids.txt").write_text("\n".join(listed_ids) + "\n")
    plink = ["plink2", "--bcf", store.joint_path, "--memory", 1024, "--threads", 1]
    options = ["--extract", tmp_path / "ids.txt", "--out", tmp_path / "plink"]
    run_program(*plink, *options, "--export", "vcf", "--make-just-pvar")
    run_program(*plink, *options, "--make-just-bim")
    expected = query_rows(tmp_path / "plink.vcf")
    assert len(expected) > len(set(listed_ids))
    check_all_commands(store, tmp_path, expected, "--variants-file", tmp_path / "ids.txt")
    for name in ("plink.pvar", "plink.bim"):
        assert view_rows(store, tmp_path, "--variants-file", tmp_path / name) == expected


@pytest.mark.parametrize(
    ("options", "bcftools_options"),
    [
        ("--min-af=0.01:minor", "-q 0.01:minor"),
        ("--min-af=0.05 --max-af=0.3:minor", "-q 0.05 -Q 0.3:minor"),
        ("--min-ac=1 --max-ac=1", "-c 1 -C 1"),
        ("--min-ac=3:minor --max-missing-fraction=0.01", "-c 3:minor -i F_MISSING<=0.01"),
    ],
)
def test_frequency_filters_equal_bcftools_view(store, tmp_path, options, bcftools_options):
    path = tmp_path / "expected.bcf"
    run_program("bcftools", "view", *bcftools_options.split(), "-o", path, store.joint_path)
    check_all_commands(store, tmp_path, query_rows(path), *options.split())


def test_index_of_an_export_finds_the_rows_of_the_joint_call(store, tmp_path):
    store.cluster.run_command("view", "--split-alleles", "-Wo", tmp_path / "view.vcf.gz")
    positions = [key[1] for key in query_rows(store.joint_path) if len(key[2] + key[3]) == 2]
    regions = ",".join(f"22:{position}" for position in positions[::40])
    expected = query_rows(store.joint_path, "-r", regions)
    assert len(expected) > 5
    assert query_rows(tmp_path / "view.vcf.gz", "-r", regions) == expected


@pytest.mark.parametrize("indexes", [[0], [150], [380, 3], range(100, 190)], ids=str)
def test_all_sites_gives_any_samples_the_rows_of_the_cohort(store, client, tmp_path, indexes):
    samples = [store.samples[index] for index in indexes]
    selection = ["-s", ",".join(samples)]
    expected = query_rows(store.joint_path, *selection)
    assert view_rows(store, tmp_path, *selection, "--all-sites", "--split-alleles") == expected
    assert len(view_rows(store, tmp_path, *selection, "--split-alleles")) < len(expected)
    counts = read_table(store, "count", *selection, "--all-sites")
    assert {allele: int(row[1]) for allele, row in counts} == {
        allele: 2 * (len(calls) - calls.count("./.")) for allele, calls in expected.items()
    }
    store.cluster.run_command(
        "view", *selection, "--all-sites", "--split-alleles", "-o", tmp_path / "all.pgen"
    )
    options = ["--export", "vcf", "--memory", 1024, "--out", tmp_path / "exported"]
    run_program("plink2", "--pfile", tmp_path / "all", *options)
    assert query_rows(tmp_path / "exported.vcf") == expected
    for form in ([], ["--merge-alleles"]):
        sites = store.cluster.view_records("-H", "-G", "--no-info", *form)
        records = store.cluster.view_records("-H", *selection, "--all-sites", *form)
        assert [line.split()[:5] for line in records] == [line.split()[:5] for line in sites]
    arrays = client.read(samples=samples, all_sites=True, split_alleles=True)
    assert arrays["call_genotype"].shape == (len(expected), len(samples), 2)


def test_unmatched_variants_fail_before_any_output_or_are_counted(store, client, tmp_path):
    contig, position, reference, alternate = next(iter(query_rows(store.joint_path)))
    names = [
        f"chr{contig}:{position}:{reference}:{alternate}",
        f"{contig}:{position}:{alternate}:{reference}",
        "7:100:A:G",
        "rs0",
    ]
    message = f"3 of 4 listed variants are in no batch, such as {', '.join(names[1:])}"
    for command in ("view", "count", "calls"):
        arguments = [command, "--variants", ",".join(names), "-H", "-o", tmp_path / "out"]
        result = store.cluster.run_command(*arguments, check=False)
        assert result.returncode != 0
        assert message in result.stderr
        assert not (tmp_path / "out").exists()
        assert message in store.cluster.run_command(*arguments, "--force-variants").stderr
        assert {line.split()[1] for line in (tmp_path / "out").open()} == {str(position)}
        (tmp_path / "out").unlink()
    with pytest.raises(fidelis.NotFoundError, match="3 of 4"):
        client.count(variants=names)
    assert len(client.count(variants=names[1:], force_variants=True)["POS"]) == 0
    outside_name = f"{contig}:{position + 1000}:A:G"
    region = f"{contig}:1-{position + 100}"
    assert client.count(region, variants=[names[0], outside_name])["POS"].tolist() == [position]
    # An unknown contig may be another spelling of the region's.
    with pytest.raises(fidelis.NotFoundError, match="1 of 2"):
        client.count(contig, variants=[names[0], names[2]])


@pytest.mark.parametrize("row_format", ["%CHROM:%POS:%REF:%ALT", "%ID"])
def test_shards_of_a_variant_list_concatenate(store, tmp_path, row_format):
    names = run_program("bcftools", "query", "-f", row_format + "\n", store.joint_path).stdout
    (tmp_path / "names").write_text("\n".join(names.split()[::9]) + "\n")
    options = ["count", "--freeze=all", "--variants-file", tmp_path / "names"]
    shards = [read_table(store, *options, f"--shard={number}/3") for number in (1, 2, 3)]
    assert all(shards)
    assert list(itertools.chain(*shards)) == read_table(store, *options)


def test_nodes_return_only_the_sites_of_an_id(store, client):
    ids = run_program("bcftools", "query", "-f", "%ID\n", store.joint_path).stdout.split()
    found = client.read(fields=[], info=False, variants=ids[100])
    assert set(found["variant_id"].tolist()) == {ids[100]}
    mixed = client.read(fields=[], info=False, variants=[ids[100], "7:1:A:G"], force_variants=True)
    assert mixed["variant_id"].tolist() == found["variant_id"].tolist()
    # For a position with one allele, the client reads the positions, alleles and IDs.
    contigs, positions, *_ = zip(*query_rows(store.joint_path), strict=True)
    table = {"chr": contigs, "pos": positions, "A1": ["NN"] * len(positions)}
    searched = client.read(fields=[], info=False, variants=table, force_variants=True)
    assert found.stats["bytes_read"]["total"] < searched.stats["bytes_read"]["total"] / 4


def test_python_methods_agree(store, client, tmp_path):
    sites_path = write_sites(store, tmp_path / "sites.vcf", 2)
    samples = store.samples[:60]
    options = {"variants_file": sites_path, "max_ac": 5, "max_missing_fraction": 0.02}
    expected = view_rows(
        store,
        tmp_path,
        *["-s", ",".join(samples), "--variants-file", sites_path],
        *["--max-ac=5", "--max-missing-fraction=0.02"],
    )
    arrays = client.read(samples=samples, **options)
    assert arrays["variant_position"].tolist() == [allele[1] for allele in expected]
    assert np.array_equal(client.count(None, samples, **options)["POS"], arrays["variant_position"])
    dataset = client.open_dataset(samples=samples, chunk_row_count=100, **options)
    sites_path.unlink()
    dataset = pickle.loads(pickle.dumps(dataset))
    assert np.array_equal(dataset["call_genotype"].values, arrays["call_genotype"])
    with pytest.raises(fidelis.InvalidArgumentError, match="greater than"):
        client.count(min_af=0.2, max_af=0.1)
