"""Python's methods accept, refuse and return what the commands do."""

import locale
import os

import pytest

import fidelis
from harness import run_program
from harness.errors import TriggerError
from harness.modes import IS_CONTROL
from harness.vcf_text import GENOTYPE_LINE, define_key, write_vcf

pytestmark = pytest.mark.timeout(900)


@pytest.mark.shares_cluster
def test_arrays_keep_undeclared_flag(directory, cluster):
    """Regression test for W38. Python's queries match the CLI's, and return the site columns as
    ingested.

    Ingest declares an undeclared INFO flag as a String. `view` returns the flag, but its array has
    "." both where it is set and where it is absent. The control declares the flag in the header.
    """
    records = ["chr1 100 . A G . . IMPUTED GT 0/1", "chr1 200 . A G . . . GT 0/1"]
    keys = [define_key("INFO", "IMPUTED", 0, "Flag")] if IS_CONTROL else []
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["S1"], records, keys))
    assert [line.split()[7] for line in cluster.view_records()[1:]] == ["IMPUTED", "."]
    values = fidelis.connect(cluster.config_path, thread_count=2).read()["variant_IMPUTED"].tolist()
    assert values[0] != values[1], f"variant_IMPUTED={values} for a set and an absent flag"


RECORDS = ["chr1 100 . A G 37.75 . AF=2.5e-06 GT 0/1", "chr1 200 . A G 0.5 . AF=1.2e-05 GT 0/1"]


def select_comma_locale(directory):
    """Compiles and selects a locale that has only the LC_NUMERIC of de_DE."""
    characters = "".join(f"<U{code:04X}> \\x{code:02x}\n" for code in range(128))
    (directory / "charmap").write_text(f"<code_set_name> ASCII\nCHARMAP\n{characters}END CHARMAP\n")
    (directory / "source").write_text(
        'LC_NUMERIC\ndecimal_point ","\nthousands_sep "."\ngrouping 3;3\nEND LC_NUMERIC\n'
    )
    arguments = ("-f", directory / "charmap", "-i", directory / "source", directory / "comma")
    # The exit code is 1 because of the absent categories.
    run_program("localedef", "--force", *arguments, check=False)
    os.environ["LOCPATH"] = str(directory)
    locale.setlocale(locale.LC_NUMERIC, "comma")


@pytest.mark.own_process
def test_ingest_keeps_floats_in_comma_locale(directory, cluster):
    """Regression test for L7. Stored values are those of the input, and Python's ingest matches the
    CLI's.

    In a Python process whose LC_NUMERIC has a decimal comma, as after `locale.setlocale(LC_ALL,
    "")` under de_DE, fr_FR or it_IT, ingest() acknowledges a VCF file but cuts QUAL, and every INFO
    float with an exponent, at the decimal point: AF=2.5e-06 is stored as 2. The control keeps the C
    locale.
    """
    path = write_vcf(directory / "a.vcf", ["S1"], RECORDS, [define_key("INFO", "AF", "A", "Float")])
    if not IS_CONTROL:
        select_comma_locale(directory)
    try:
        fidelis.connect(cluster.config_path, thread_count=2).ingest("a", path)
    except fidelis.InvalidArgumentError:
        return
    records = [line.replace("\t", " ") for line in cluster.view_records()[1:]]
    assert records == RECORDS, f"the store has {records}, and the input {RECORDS}"


def test_latin1_sample_can_be_selected(directory, cluster):
    """Regression test for D9. Python's methods match the CLI's, and each error is a FidelisError.

    Ingest accepts a Latin-1 sample name, and the CLI selects it. Passing the result of
    list_samples() to read() or withdraw() raises TypeError, and calls() raises pyarrow's
    ArrowInvalid. The control encodes the name as UTF-8.
    """
    name = "\N{LATIN SMALL LETTER E WITH ACUTE}chantillon-1".encode(
        "utf-8" if IS_CONTROL else "latin-1"
    )
    path = write_vcf(directory / "a.vcf", ["NAME", "S2"], ["chr1 100 . A G . . . GT 0/1 0/1"])
    path.write_bytes(path.read_bytes().replace(b"NAME", name))
    if cluster.run_command("ingest", "--batch=a", path, check=False, text=False).returncode != 0:
        return
    cluster.run_command("view", "-s", os.fsdecode(name), text=False)
    client = fidelis.connect(cluster.config_path, thread_count=2)
    failures = []
    for method, function, allowed_errors in (
        ("read", lambda: client.read(samples=client.list_samples()), ()),
        ("withdraw", lambda: client.withdraw(client.list_samples()[:1], confirm=False), ()),
        ("calls", lambda: client.calls().read_all(), fidelis.FidelisError),
    ):
        try:
            function()
        except allowed_errors:
            pass
        except Exception as error:
            failures.append(f"{method}() raised {type(error).__name__}")
    assert not failures, ", ".join(failures) or "no unexpected error"


def test_arguments_are_checked(directory, cluster):
    """Regression test for L1. Python's methods match the CLI's, and an empty value is an error.

    1. export() overwrites its own `samples_file`, which `view -o` refuses.
    2. list_samples(freeze="") returns the samples of all batches; `samples --freeze ""` refuses.
    3. withdraw(keep_info="") erases all hidden INFO keys; `withdraw --keep-info ""` refuses.

    The control makes the same requests with the CLI.
    """
    keys = [define_key("INFO", "CSQ", 1, "String")]
    records = ["chr1 100 . A G . . CSQ=missense GT 0/1 1/1"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["S1", "S2"], records, keys))
    client = fidelis.connect(cluster.config_path, thread_count=2)
    path = directory / "cases.txt"
    path.write_text("S1\n")
    requests = {
        "export() over its samples_file": (
            lambda: client.export(path, samples_file=path),
            ["view", "-S", path, "-o", path],
        ),
        'list_samples(freeze="")': (
            lambda: client.list_samples(freeze=""),
            ["samples", "--freeze", ""],
        ),
        'withdraw(keep_info="")': (
            lambda: client.withdraw(["S2"], keep_info="", confirm=True),
            ["withdraw", "S2", "--keep-info", "", "--yes"],
        ),
    }
    accepted_names = []
    for name, (call_method, arguments) in requests.items():
        try:
            print(name, cluster.run_command(*arguments) if IS_CONTROL else call_method())
            accepted_names.append(name)
        except (RuntimeError, fidelis.InvalidArgumentError) as error:
            print(name, "refused:", error)
    assert not accepted_names, f"accepted: {', '.join(accepted_names) or 'none'}"


def test_empty_sample_list_withdraws_nothing(directory, cluster):
    """Regression test for L1. Python's data management methods match the CLI's, and an empty list
    is an error.

    `client.withdraw([], ...)` is treated as a call without samples. With `keep_info=` it erases the
    hidden INFO keys of every batch with a pending decision, and with `batch=` it erases the whole
    batch. `fidelis withdraw -S EMPTY_FILE` refuses both, which is the control.
    """
    header_lines = [define_key("INFO", "CSQ", 1, "String")]
    for name in ("a", "b"):
        records = ["chr1 100 . A G . . CSQ=missense GT 0/1 1/1"]
        path = write_vcf(directory / f"{name}.vcf", [f"{name}1", f"{name}2"], records, header_lines)
        cluster.ingest_batch(name, path)
    cluster.run_command("withdraw", "a1", "--yes")
    client = fidelis.connect(cluster.config_path, thread_count=2)
    empty_path = directory / "empty.txt"
    empty_path.write_text("")
    for options, flags in (
        ({"keep_info": "none"}, ["--keep-info", "none"]),
        ({"batch": "b"}, ["--batch", "b"]),
    ):
        if IS_CONTROL:
            result = cluster.run_command("withdraw", "-S", empty_path, *flags, "--yes", check=False)
            print(flags, result.returncode, result.stderr.strip())
            continue
        try:
            print(options, client.withdraw([], confirm=True, **options))
        except fidelis.InvalidArgumentError as error:
            print(options, "refused:", error)
    cluster.run_command("withdraw", "--keep-info", "CSQ", "--yes", check=False)
    losses = []
    if "CSQ=missense" not in cluster.view_records("--batch", "a")[1]:
        losses.append('INFO/CSQ of batch "a"')
    if "b1" not in client.list_samples():
        losses.append('all of batch "b"')
    assert not losses, f"an empty sample list erased {' and '.join(losses) or 'nothing'}"


GENOTYPES = ["0|1", "1|1", "0/1", "1"]


@pytest.mark.shares_cluster
def test_calls_add_no_phase_prefixes(directory, cluster):
    """Regression test for W48. `calls` and Arrow return `/0|1` for the `0|1` of a VCF 4.4 file that
    bcftools 1.16 made BCF.

    The control ingests the same records as text.
    """
    record = "chr1 100 . A G . PASS . GT " + " ".join(GENOTYPES)
    path = write_vcf(directory / "a.vcf", ["a", "b", "c", "d"], [record])
    path.write_text(path.read_text().replace("VCFv4.2", "VCFv4.4"))
    if not IS_CONTROL:
        run_program("bcftools", "view", "-Ob", "-o", directory / "a.bcf", path)
        path = directory / "a.bcf"
    cluster.ingest_batch("a", path)
    viewed = cluster.view_records("--split-alleles")[1].split("\t")[9:]
    if viewed != GENOTYPES:
        raise TriggerError(f"view returned {viewed}, expected {GENOTYPES}")
    lines = cluster.run_command("calls", "-H").stdout.splitlines()
    listed = [line.split("\t")[5] for line in lines]
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        streamed = client.calls().read_all()["GT"].to_pylist()
    has_bug = listed != GENOTYPES or streamed != GENOTYPES
    assert not has_bug, f"input and view {GENOTYPES}, calls {listed}, Arrow {streamed}"


@pytest.mark.shares_cluster
def test_header_attribute_order_is_irrelevant(directory, cluster):
    """Regression test for W47. If ID is not a header line's first attribute, `-f` drops rows, and
    `--info` and Dask lose values.

    VCF 4.4 says that implementations must not rely on that order. The control has ID first.
    """
    header_lines = []
    for kind, attributes in (
        ("INFO", ["ID=DP", 'Number=1,Type=Integer,Description="Depth"']),
        ("FILTER", ["ID=q10", 'Description="Low quality"']),
    ):
        header_lines.append(f"##{kind}=<{','.join(attributes[:: 1 if IS_CONTROL else -1])}>")
    records = ["chr1 100 . A G . PASS DP=7 GT 0/1", "chr1 200 . A G . q10 DP=8 GT 0/1"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["a"], records, header_lines))
    if cluster.view_records()[1:] != [record.replace(" ", "\t") for record in records]:
        raise TriggerError("view without options does not return the input")
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        results = {
            "view -f rows": len(cluster.view_records("-f", "PASS,q10")[1:]),
            "count -f rows": len(client.count(apply_filters="PASS,q10")["POS"]),
            "--info": [line.split("\t")[7] for line in cluster.view_records("--info=DP")[1:]],
            "open_dataset": client.open_dataset()["variant_DP"].values.tolist(),
        }
    expected = [2, 2, ["DP=7", "DP=8"], [7, 8]]
    assert list(results.values()) == expected, f"{results}, expected {expected}"


@pytest.mark.shares_cluster
def test_local_genotype_store_has_gt(directory, cluster):
    """Regression test for D18. Where every batch has LGT instead of GT, PGEN, Dask and the
    documented examples fail.

    Split rows have a GT, but no query may name it. The control adds an unselected batch with GT.
    """
    header_lines = [
        define_key("FORMAT", "LGT", 1, "String"),
        define_key("FORMAT", "LAA", ".", "Integer"),
    ]
    records = ["chr1 100 . A G . . . LGT:LAA 0/1:1 1/1:1"]
    path = write_vcf(directory / "a.vcf", ["a1", "a2"], records, header_lines)
    path.write_text(path.read_text().replace(GENOTYPE_LINE + "\n", ""))
    cluster.ingest_batch("a", path)
    if IS_CONTROL:
        records = ["chr2 100 . A G . . . GT 0/1"]
        cluster.ingest_batch("b", write_vcf(directory / "b.vcf", ["b1"], records))
    errors = {}
    for name, arguments in {
        "--fields GT": ["--fields=GT"],
        "PGEN": ["-o", directory / "a.pgen"],
        "-G --max-af": ["-G", "--max-af=1"],
    }.items():
        command = ["view", "--batch=a", "--split-alleles", *arguments]
        result = cluster.run_command(*command, check=False)
        if result.returncode != 0:
            errors[name] = result.stderr.strip()
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        options = {"batches": "a", "split_alleles": True}
        if client.read(**options)["call_genotype"].tolist() != [[[0, 1], [1, 1]]]:
            raise TriggerError("read() does not derive GT from LGT")
        try:
            client.open_dataset(**options)["call_genotype"].compute()
        except fidelis.FidelisError as error:
            errors["open_dataset"] = str(error)
    assert not errors, f"errors: {errors}"


@pytest.mark.shares_cluster
def test_output_has_contig_length_of_later_batch(directory, cluster):
    """Regression test for D26. A contig has no length in the output if its first batch
    gave none.
    """
    lines = ["##contig=<ID=chr1>", "##contig=<ID=chr1,length=248956422>"]
    for batch, line in zip("ab", reversed(lines) if IS_CONTROL else lines, strict=True):
        records = ["chr1 100 . A G . . . GT 0/1"]
        path = write_vcf(directory / f"{batch}.vcf", [batch], records, [line], contig_names=[])
        cluster.ingest_batch(batch, path)
    has_length = lines[1] in cluster.run_command("view", "-h").stdout
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        lengths = client.read()["contig_length"].tolist()
    assert has_length and lengths == [248956422], f"header: {has_length=}; arrays: {lengths=}"


@pytest.mark.shares_cluster
def test_count_accepts_layout(directory, cluster):
    """Regression test for D23. Python's count(), scan_counts() and calls() refuse the documented
    argument `layout`.
    """
    path = write_vcf(directory / "a.vcf", ["A1"], ["chr1 100 . A G . . . GT 0/1"])
    cluster.ingest_batch("a", path)
    for command in ("count", "calls"):
        cluster.run_command(command, "--layout=sample")
    options = {} if IS_CONTROL else {"layout": "sample"}
    errors = {}
    with fidelis.connect(cluster.config_path, thread_count=2) as client:
        for method in (client.read, client.count, client.scan_counts, client.calls):
            try:
                method(**options)
            except TypeError as error:
                errors[method.__name__] = str(error)
    assert not errors, f"the CLI accepts --layout; Python's errors: {errors}"
