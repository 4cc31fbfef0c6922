"""A FORMAT/LEN of Type String or Float gives its block no span, which inflates a defined AF.

ING10, ANS16. The control declares Type=Integer.
"""

from common import define_key, run_reproducer, write_vcf


def check_promise(cluster, directory, is_control):
    records = [f"chr1 {position} . A G . . . GT 0/1" for position in (110, 130)]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["carrier"], records))
    answers = []
    for name in ("String", "Float"):
        keys = [define_key("FORMAT", "LEN", 1, "Integer" if is_control else name)]
        records = ["chr1 100 . A <*> . . . GT:LEN 0/0:150 0/0:20 0/0:."]
        samples = [f"{name}-{index}" for index in range(3)]
        cluster.ingest_batch(name, write_vcf(directory / "b.vcf", samples, records, keys))
        rows = cluster.run_command("count", "-H", f"--batch=a,{name}").stdout.splitlines()
        views = [
            cluster.view_records("-H", f"--batch={name}", f"-rchr1:{end}") for end in (249, 250)
        ]
        answers.append([int(row.split()[5]) for row in rows] + list(map(len, views)))
        cluster.run_command("withdraw", "--yes", f"--batch={name}")
    return answers != [[6, 4, 1, 0]] * 2, f"AN at 110 and 130, and rows at 249 and 250: {answers}"


run_reproducer(check_promise)
