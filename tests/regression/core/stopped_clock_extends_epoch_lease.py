"""VIS1, VIS4, WDR1: coordinators whose clocks stop during a pause serve a replaced catalog.

The coordinators and etcd members of 4 voters are paused, and their CLOCK_MONOTONIC stands still,
as in a suspend. `recover-catalog` replaces them without --allow-incomplete, and a withdrawal is
acknowledged. They resume, and list the withdrawn sample. --control lets the clocks run.
"""

import signal
import struct
import subprocess
import time

from common import (
    IS_CONTROL,
    compile_library,
    kill_all_machines,
    run_reproducer,
    signal_servers,
    try_command,
    write_batch,
)

from harness import Cluster
from harness.client_config import write_client_config
from harness.deployment import read_server_config

# Subtracts the nanoseconds in CLOCK_DIRECTORY/MACHINE from a coordinator's CLOCK_MONOTONIC.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
static volatile long* offset;
__attribute__((constructor)) static void map_offset(int argument_count, char** arguments) {
  const char* machine = strstr(arguments[argument_count - 1], "machine-");
  if (!machine || strcmp(arguments[1], "coordinator") != 0) return;
  char path[4096];
  snprintf(path, sizeof path, "%s/%.10s", getenv("CLOCK_DIRECTORY"), machine);
  const int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  if (descriptor >= 0) offset = mmap(NULL, 8, PROT_READ, MAP_SHARED, descriptor, 0);
}
static struct timespec shift_time(struct timespec time, clockid_t clock, int sign) {
  if (!offset || clock != CLOCK_MONOTONIC) return time;
  const __int128 total = (__int128)time.tv_sec * 1000000000 + time.tv_nsec + sign * *offset;
  return (struct timespec){total / 1000000000, total % 1000000000};
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  *time = shift_time(*time, clock, -1);
  return result;
}
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const struct timespec* deadline) {
  const struct timespec real_deadline = shift_time(*deadline, clock, 1);
  __typeof__(&pthread_cond_clockwait) next = dlsym(RTLD_NEXT, "pthread_cond_clockwait");
  return next(condition, mutex, clock, &real_deadline);
}
"""
MACHINES = [f"machine-{index:02}" for index in range(4)]
SERVERS = ["coordinator", "etcd"]


def check_promise(directory, exit_stack):
    for machine in MACHINES:
        (directory / machine).write_bytes(bytes(8))
    library_path = compile_library(directory, LIBRARY_SOURCE)
    environment = {"LD_PRELOAD": str(library_path), "CLOCK_DIRECTORY": str(directory)}
    cluster = exit_stack.enter_context(Cluster(directory / "cluster", 11, environment=environment))
    exit_stack.callback(kill_all_machines, cluster)
    cluster.ingest_batch("first", write_batch(directory, "first"), "--threads=2", wait=True)
    time.sleep(2)
    signal_servers(cluster, MACHINES, SERVERS, signal.SIGSTOP)
    pause_time = time.monotonic_ns()
    assert try_command(cluster, "admin", "recover-catalog", "--timeout=120").returncode == 0
    assert try_command(cluster, "withdraw", "--yes", "first_0").returncode == 0

    processes = []
    for machine in MACHINES:
        address = read_server_config(cluster, machine, "coordinator")["listen_address"]
        config_path = write_client_config(cluster, [address])
        processes.append(
            cluster.start_command(
                "samples", "--config", config_path, stdout=subprocess.PIPE, text=True
            )
        )
        exit_stack.callback(processes[-1].kill)
    time.sleep(0.3)
    for machine in [] if IS_CONTROL else MACHINES:
        with open(directory / machine, "r+b") as file:
            file.write(struct.pack("<q", time.monotonic_ns() - pause_time))
    signal_servers(cluster, MACHINES, SERVERS, signal.SIGCONT)
    time.sleep(4)
    for process in processes:
        process.kill()
    stale_count = sum("first_0" in process.communicate()[0] for process in processes)
    return stale_count > 0, f"{stale_count} of {len(processes)} listings have the withdrawn sample"


run_reproducer(check_promise)
