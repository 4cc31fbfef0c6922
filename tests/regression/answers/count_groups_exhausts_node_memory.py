"""MEM7, ANS18: one `count --groups` with 1,024 groups takes a storage node far beyond its memory
budget.

docs/operations.md: a node needs "2 GB and the cache". The store has 64 samples and 100,000 sites,
so the cache holds under 10 MB. The client sizes its tasks by its own `--memory-limit`, here the
default of a host with 128 GB, and a node does not bound the memory of their tallies. The control
has 2 groups. The script needs about 10 GB of memory.
"""

import re
from pathlib import Path

from common import make_sample_names, run_reproducer


def read_peak_bytes(process_id):
    return 1024 * int(
        re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())[1]
    )


def find_violations(store, is_control):
    names = make_sample_names("S", 64)
    records = (
        f"chr1 {position} . A G . PASS . GT 0/1" + " 0/0" * 63 for position in range(1, 100001)
    )
    store.ingest_records("cohort", names, records, "--extent-size=1M")
    store.cluster.wait_for_chunks()
    path = store.directory / "groups.tsv"
    group_count = 2 if is_control else 1024
    path.write_text("".join(f"{names[index % 64]}\tG{index}\n" for index in range(group_count)))
    store.cluster.run_command("count", "--groups", path, "--max-af", 0, "--memory-limit=32G")
    peak_bytes = max(
        read_peak_bytes(process_id)
        for machine in store.cluster.get_machine_names()
        for process_id in store.cluster.get_process_ids(machine, "node*")
    )
    print(f"peak_bytes={peak_bytes}")
    return [] if peak_bytes <= 2.1e9 else [f"a node has a peak RSS of {peak_bytes / 1e9:.1f} GB"]


run_reproducer(find_violations)
