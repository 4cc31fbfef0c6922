"""P4, B3, COR5: a flipped bit of a spill file is stored, and the tile cannot be rebuilt.

One read of a segment table from the spill directory returns one flipped bit in `max_cell_sizes`.
The ingest is acknowledged, and the scrub finds nothing. The sample-major and parity chunks are then
deleted, and the position-major chunk never reproduces that tile. --control flips no bit.
"""

import json

from common import IS_CONTROL, compile_library, list_chunk_files, run_reproducer, try_command

from harness import Cluster, get_program_path, run_program

# SegmentTable::load_table reads the table's 4-byte size, and then the table.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static atomic_int table_count;
static __thread off_t table_end = -1;
ssize_t pread(int descriptor, void* bytes, size_t size_bytes, off_t offset) {
  const ssize_t result = syscall(SYS_pread64, descriptor, bytes, size_bytes, offset);
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (table_count || readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/spill/"))
    return result;
  if (result > 26 && offset + result == table_end && table_count++ == 0) {
    ((char*)bytes)[22] ^= atoi(getenv("FLIP_MASK"));
    fputs("read a spilled table\n", stderr);
  }
  table_end = size_bytes == 4 ? offset : -1;
  return result;
}
"""


def check_promise(directory, exit_stack):
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    path, spill_directory = directory / "batch.bcf", directory / "spill"
    spill_directory.mkdir()
    generator_options = ["--samples=400", "--sites=80000", "--threads=2", "-l", 1, "-o", path]
    run_program(get_program_path("fidelis-generate"), *generator_options)
    environment = {
        **cluster.environment,
        "LD_PRELOAD": str(compile_library(directory, LIBRARY_SOURCE)),
        "FLIP_MASK": "0" if IS_CONTROL else "16",
    }
    options = ["--memory-limit=256M", "--extent-size=4M", "--spill-directory", spill_directory]
    ingest = try_command(
        cluster, "ingest", "--batch=batch", "--threads=2", *options, path, env=environment
    )
    assert "read a spilled table" in ingest.stderr, ingest.stderr
    if ingest.returncode != 0:
        assert not IS_CONTROL
        return False, "the ingest was refused"
    cluster.wait_for_chunks()
    print(cluster.run_command("admin", "scrub").stdout, "margin:", cluster.get_status()["margin"])
    cluster.stop_cluster()
    chunk_count = len(list_chunk_files(cluster, "*-primary-*"))
    for chunk_path in list_chunk_files(cluster, "*-primary-*"):
        chunk_path.unlink()
    cluster.start_cluster()
    result = try_command(cluster, "wait", "--timeout=20")
    status = json.loads(cluster.run_command("status", "--json", check=False).stdout)
    has_mismatch = any(
        "digest mismatch of counterpart" in log_path.read_text()
        for log_path in cluster.directory.glob("logs/*.log")
    )
    try_command(cluster, "view", "--threads=2", "-Ou", "-o", directory / "output.bcf")
    assert result.returncode == 0 or has_mismatch
    return result.returncode != 0, (
        f"missing_chunk_count={status['missing_chunk_count']} of {chunk_count}, {has_mismatch=}"
    )


run_reproducer(check_promise)
