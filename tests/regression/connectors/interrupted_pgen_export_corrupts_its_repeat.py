"""After Ctrl-C, Python's PGEN export keeps moving records, and corrupts the repeated export.

A shim makes reads of the output file slow, as a large file does. The control waits for the
interrupted export to close the file before it repeats the export.
"""

import random
import sys

from common import TriggerError, define_key, run_reproducer, write_vcf

from harness import run_program

SHIM_SOURCE = r"""
#include <cstdio>
#include <string_view>
#include <sys/syscall.h>
#include <unistd.h>

extern "C" ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  char link[64], path[4096] = {};
  std::sprintf(link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof(path) - 1) > 0 && std::string_view(path).ends_with(".pgen")) {
    std::fclose(std::fopen("has_read_output", "w"));
    usleep(1000000);
  }
  return syscall(SYS_pread64, descriptor, bytes, size, offset);
}
extern "C" ssize_t pread64(int descriptor, void* bytes, size_t size, off64_t offset) {
  return pread(descriptor, bytes, size, offset);
}
"""
CLIENT_SOURCE = """
import os, signal, threading, fidelis
from pathlib import Path
from harness import wait_until

def send_interrupt():
    wait_until(Path("has_read_output").exists)
    os.kill(os.getpid(), signal.SIGINT)

def is_output_closed():
    return not any(os.path.realpath(p).endswith(".pgen") for p in Path("/proc/self/fd").iterdir())

signal.signal(signal.SIGINT, signal.default_int_handler)
client = fidelis.connect(thread_count=2)
threading.Thread(target=send_interrupt, daemon=True).start()
try:
    client.export("out.pgen", fields="GT,DS")
except KeyboardInterrupt:
    print("interrupted")
if os.environ["IS_CONTROL"]:
    wait_until(is_output_closed)
client.export("out.pgen", fields="GT,DS")
"""


def check_promise(cluster, directory, is_control):
    generator = random.Random(1)
    names = [f"s{index}" for index in range(1000)]
    cells = ["0/0:0.05", "0/1:0.95", "1/1:1.95"]
    records = (
        f"chr1 {row + 1} . A G . . . GT:DS " + " ".join(generator.choices(cells, k=len(names)))
        for row in range(4500)
    )
    path = write_vcf(directory / "a.vcf", names, records, [define_key("FORMAT", "DS", 1, "Float")])
    cluster.ingest_batch("a", "--threads=2", path)
    cluster.run_command("view", "--threads=2", "--fields=GT,DS", "-o", directory / "expected.pgen")
    shim_path = directory / "shim.so"
    run_program(
        *["g++", "-std=c++20", "-shared", "-fPIC", "-xc++", "-", "-o"], shim_path, input=SHIM_SOURCE
    )
    environment = cluster.environment | {
        "LD_PRELOAD": str(shim_path),
        "IS_CONTROL": "1" if is_control else "",
        "PYTHONPATH": ":".join(sys.path),
    }
    result = run_program(sys.executable, "-c", CLIENT_SOURCE, env=environment, cwd=directory)
    if "interrupted" not in result.stdout:
        raise TriggerError("the first export was not interrupted")
    actual, expected = ((directory / f"{name}.pgen").read_bytes() for name in ("out", "expected"))
    wrong_byte_count = sum(left != right for left, right in zip(actual, expected, strict=False))
    command = ["plink2", "--threads", "1", "--memory", "700", "--pfile", "out", "--freq"]
    exit_code = run_program(*command, cwd=directory, check=False).returncode
    return actual != expected, (
        f"the second export succeeded; {wrong_byte_count} of {len(expected)} bytes are wrong;"
        f" plink2 --freq exits with {exit_code}"
    )


run_reproducer(check_promise)
