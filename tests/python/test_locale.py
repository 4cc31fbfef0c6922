"""The locale of the Python process does not change what ingest() stores."""

import locale

import pytest

import fidelis
from harness import run_program
from harness.ingest_checks import withdraw_batches_at_exit
from harness.literal_batches import COMMON_KEYS, write_literal_batch


@pytest.fixture
def comma_locale(tmp_path, monkeypatch):
    characters = "".join(f"<U{code:04X}> \\x{code:02x}\n" for code in range(128))
    (tmp_path / "charmap").write_text(f"<code_set_name> ASCII\nCHARMAP\n{characters}END CHARMAP\n")
    (tmp_path / "source").write_text(
        'LC_NUMERIC\ndecimal_point ","\nthousands_sep "."\ngrouping 3;3\nEND LC_NUMERIC\n'
    )
    # The exit code is 1 because of the absent categories.
    arguments = ["--force", "-f", "charmap", "-i", "source", tmp_path / "comma"]
    run_program("localedef", *arguments, cwd=tmp_path, check=False)
    monkeypatch.setenv("LOCPATH", str(tmp_path))
    previous_name = locale.setlocale(locale.LC_NUMERIC)
    locale.setlocale(locale.LC_NUMERIC, "comma")
    yield
    locale.setlocale(locale.LC_NUMERIC, previous_name)


@pytest.mark.usefixtures("comma_locale")
def test_floats_are_parsed_with_a_decimal_point(cluster, tmp_path):
    keys = [*COMMON_KEYS, "FORMAT DS A Float"]
    record = "5 A G . AF=2.5e-06 GT:DS 0/1:1.5e-05"
    path = write_literal_batch(tmp_path / "a.vcf", ["A"], [record], keys)
    client = fidelis.connect(cluster.config_path, thread_count=2)
    with withdraw_batches_at_exit(cluster):
        client.ingest("a", path)
        assert cluster.view_records("-H")[0].split()[7:] == record.split()[4:]
        assert "ID=AF,Number=A,Type=Float" in cluster.run_command("view", "-h").stdout
        write_literal_batch(path, ["B"], ["5 A G . . GT:DS 0/1:0.5e40"], keys)
        with pytest.raises(fidelis.InvalidArgumentError, match="not a 32-bit Float"):
            client.ingest("b", path)
    assert locale.localeconv()["decimal_point"] == ","
