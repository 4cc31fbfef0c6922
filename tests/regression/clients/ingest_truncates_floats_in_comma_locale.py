"""ANS1, ING7, API1: stored values are those of the input, and Python's ingest matches the CLI's.

In a Python process whose LC_NUMERIC has a decimal comma, as after `locale.setlocale(LC_ALL, "")`
under de_DE, fr_FR or it_IT, ingest() acknowledges a VCF file but cuts QUAL, and every INFO float
with an exponent, at the decimal point: AF=2.5e-06 is stored as 2. The control keeps the C locale.
"""

import locale
import os

from common import define_key, run_reproducer, write_vcf

import fidelis
from harness import run_program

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


def check_promise(cluster, directory, is_control):
    path = write_vcf(directory / "a.vcf", ["S1"], RECORDS, [define_key("INFO", "AF", "A", "Float")])
    if not is_control:
        select_comma_locale(directory)
    try:
        fidelis.connect(cluster.config_path, thread_count=2).ingest("a", path)
    except fidelis.InvalidArgumentError as error:
        return False, f"the ingest was refused: {error}"
    records = [line.replace("\t", " ") for line in cluster.view_records()[1:]]
    return records != RECORDS, f"the store has {records}, and the input {RECORDS}"


if __name__ == "__main__":
    run_reproducer(check_promise)
