"""The frequency of a row of `LiteralBatches`, in every command that reports or bounds it."""

REFERENCE = "--unlisted=reference"
COMMANDS = (["count"], ["calls"], ["view", "--split-alleles"])


def get_frequency(batches, allele, *options):
    """Returns "AC AN AF" of the split row "POS ALT", on which `count` and `view` agree."""
    position, alternate = allele.split()
    results = {
        " ".join(row.split()[2:5])
        for layout in ("--layout=auto", "--layout=sample")
        for row in batches.count_alleles(layout, *options)
        if row.startswith(f"{allele} ")
    }
    for row in batches.run_query("view", "--split-alleles", *options)[0]:
        if (row[1], row[4]) == (position, alternate):
            info = dict(pair.split("=") for pair in row[7].split(";"))
            results.add(f"{info['AC']} {info['AN']} {info.get('AF', '.')}")
    (result,) = results
    return result


def judge_position(batches, position, *options):
    """Returns whether the position passes the bounds in every command, or their common error."""
    verdicts = set()
    for command in COMMANDS:
        try:
            rows = batches.run_query(*command, f"-rchr1:{position}", *options)[0]
        except RuntimeError as error:
            verdicts.add(str(error).partition("fidelis: ")[2].strip())
        else:
            verdicts.add(any(row[1] == str(position) for row in rows))
    (verdict,) = verdicts
    return verdict
