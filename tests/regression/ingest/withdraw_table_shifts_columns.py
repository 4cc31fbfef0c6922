"""P1, WDR1, ANS23: "extra cells that could have shifted a row's values" are refused
(docs/tables.md).

R's write.table(row.names=FALSE) separates by spaces, and quotes text but not a date with a time.
The reader sees one cell more than the header has, takes the first for a row name, and reads the
samples from the second column. `withdraw -S` erases those, and keeps the listed ones. The control
has dates without times.
"""

from common import Case, format_contig, get_last_line, run_cases


def check_table_with_timestamps(case: Case) -> str | None:
    samples = case.make_sample_names("S", 4)
    record = "chr1 100 . A C . . . GT 0/0 0/1 1/1 ./."
    case.ingest_batch(case.write_input("input.vcf", [format_contig("chr1")], [record], samples))
    date = "2026-03-02" if case.is_control else "2026-03-02 09:15:00"
    lines = ['"sample_id" "duplicate_of" "decided"']
    lines += [f'"{samples[index]}" "{samples[index + 2]}" {date}' for index in (0, 1)]
    path = case.write_text("duplicates.txt", "\n".join(lines) + "\n")
    result = case.try_command("withdraw", "--yes", "-S", path)
    remaining = case.cluster.view_records()[0].split("\t")[9:]
    if remaining == (samples[2:] if result.returncode == 0 else samples):
        return None
    return (
        f"sample_id lists {samples[:2]}; after {get_last_line(result)!r} the store has {remaining}"
    )


run_cases(check_table_with_timestamps)
