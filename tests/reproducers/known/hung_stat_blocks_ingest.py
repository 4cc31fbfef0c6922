"""AVL2, AVL7 (H104): ingests continue beside a machine whose disk hangs.

On one of 10 machines, `stat` and `statvfs` below the data directory hang, while other file
operations complete. An ingest that starts then waits without a timeout, although `status` lists
that machine as down. --control: the machine is paused instead.
"""

import signal
import subprocess

from common import IS_CONTROL, log_step, run_reproducer, write_vcf

TIMEOUT_SECONDS = 90
SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int call_after_hang(const char* name, const char* path, void* result) {
  const char* start = strstr(path, "/machines/");
  if (start && strstr(start, "/chunks")) {
    char flag_path[4096];
    snprintf(flag_path, sizeof(flag_path), "%s/%.10s", getenv("HUNG_STAT_DIRECTORY"), start + 10);
    while (access(flag_path, F_OK) == 0) usleep(200000);
  }
  return ((int (*)(const char*, void*))dlsym(RTLD_NEXT, name))(path, result);
}
int stat(const char* path, void* result) { return call_after_hang("stat", path, result); }
int lstat(const char* path, void* result) { return call_after_hang("lstat", path, result); }
int statvfs(const char* path, void* result) { return call_after_hang("statvfs", path, result); }
"""


def prepare_cluster(cluster, directory):
    command = ["cc", "-shared", "-fPIC", "-o", directory / "shim.so", "-x", "c", "-", "-ldl"]
    subprocess.run(command, input=SHIM_SOURCE, text=True, check=True)
    cluster.environment |= {
        "LD_PRELOAD": str(directory / "shim.so"),
        "HUNG_STAT_DIRECTORY": str(directory),
    }


def check_promise(cluster, directory):
    del cluster.environment["LD_PRELOAD"]
    paths = [
        write_vcf(
            directory / f"{name}.vcf", [f"{name}{index}" for index in range(40)], range(100, 120)
        )
        for name in "ab"
    ]
    cluster.run_command("ingest", "--batch", "a", "--samples-per-tile", 2, paths[0])
    cluster.run_command("wait", "--timeout", 60)
    machines = cluster.list_machines()[:1]
    if IS_CONTROL:
        cluster.send_signal(machines, signal.SIGSTOP)
    else:
        for machine in machines:
            (directory / machine).touch()
    result = cluster.run_command(
        "ingest",
        "--batch",
        "b",
        "--samples-per-tile",
        2,
        paths[1],
        check=False,
        timeout=TIMEOUT_SECONDS,
    )
    log_step(cluster.run_command("status").stdout.splitlines()[0])
    return result.returncode != 0, (
        f"ingest: expected exit_code=0 within {TIMEOUT_SECONDS} s; actual={result.returncode} "
        f"after {result.seconds} s {result.stderr[-200:]!r}"
    )


run_reproducer(check_promise, 10, prepare_cluster=prepare_cluster)
