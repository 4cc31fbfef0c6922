"""SEC9: `rotate-root --finish` does not lock out a user whose client is already connected.

docs/security.md: "`fidelis cluster rotate-root --finish DIR`, and copy the files again. This locks
out users who have not renewed".

A reader who never renews keeps one Python client, as docs/python.md advises. After --finish, the
user's new processes are refused, but that client still starts scans, also of a batch that is
committed later. With --control, the client connects again after --finish.
"""

import time

from common import GENOTYPE_DEFINITION, require_condition, run_reproducer, start_cluster, write_vcf

import fidelis
from harness import Cohort
from harness.users import add_user, run_as

# Longer than the 60 s for which a node's access list stays confirmed.
OBSERVATION_SECONDS = 70


def check_promise(directory, is_control):
    with start_cluster(directory / "cluster") as cluster:
        path = Cohort(samples_per_batch=32, site_count=2000).write_batch(directory)
        cluster.ingest_batch("first", "--samples-per-tile=2", path, wait=True)
        user_directory = add_user(cluster, "reader", "reader")
        client = fidelis.connect(user_directory / "client.toml")
        for layout in ("position", "sample"):
            client.read(fields=["GT"], layout=layout)
        cluster.run_command("cluster", "rotate-root", cluster.directory)
        cluster.run_command("cluster", "rotate-root", "--finish", cluster.directory)
        finish_time = time.monotonic()
        refusal = run_as(cluster, user_directory, "samples")
        require_condition(refusal.returncode != 0, "a new process of the user is accepted")
        later = write_vcf(
            directory / "later.vcf",
            ["##contig=<ID=extra,length=1000>", GENOTYPE_DEFINITION],
            ["LATER"],
            ["extra 10 . A C . . . GT 0/1"],
        )
        cluster.ingest_batch("later", later, wait=True)
        if is_control:
            client = fidelis.connect(user_directory / "client.toml")
        while (elapsed_seconds := round(time.monotonic() - finish_time)) < OBSERVATION_SECONDS:
            try:
                genotypes = client.read(samples=["LATER"])["call_genotype"].tolist()
            except (fidelis.PermissionDeniedError, fidelis.UnavailableError) as error:
                print(f"refused after {elapsed_seconds=}: {str(error)[:160]}")
                return []
            time.sleep(2)
    return [
        f"a user who never renewed reads {genotypes=} of a later batch "
        f"{elapsed_seconds} s after --finish"
    ]


run_reproducer(check_promise, "the user who has not renewed is locked out")
