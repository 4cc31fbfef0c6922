"""COR7, DUR3, P5: a server replaces its own damaged files, and 3 losses are safe after `wait`.

Reads of one record file of one node fail with EIO, as for a bad sector, or for a flipped bit on ZFS
or Btrfs. A new file of that name is readable. After `admin scrub` and `wait`, the cluster restarts
without 3 other machines. In the control the same file has a flipped bit and stays readable.
"""

import time

from common import IS_CONTROL, format_header, format_record, get_last_line, run_check, write_vcf

from harness import run_program

# The sticky bit marks the damaged inode, so a replacement of the file ends the fault.
SHIM_SOURCE = r"""
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t read(int descriptor, void* buffer, size_t size) {
  struct stat status;
  if (fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) && (status.st_mode & S_ISVTX)) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_read, descriptor, buffer, size);
}
"""


def check_restart(cluster, directory):
    shim_path = directory / "shim.so"
    run_program("cc", "-shared", "-fPIC", "-o", shim_path, "-xc", "-", input=SHIM_SOURCE)
    cluster.stop_cluster()
    cluster.environment["LD_PRELOAD"] = str(shim_path)
    cluster.start_cluster("--timeout=60")
    records = [format_record("chr1", 100, ["0/1", "0/0"])]
    path = write_vcf(directory / "in.vcf", format_header(["chr1"], ["A", "B"]), records)
    cluster.ingest_batch("week-1", path, wait=True)
    expected = cluster.run_command("view", "-H").stdout

    record_path = min(cluster.get_machine_directory("machine-00").rglob("event.*.record"))
    if IS_CONTROL:
        content = record_path.read_bytes()
        record_path.write_bytes(bytes([content[0] ^ 1]) + content[1:])
    else:
        record_path.chmod(0o1600)
    print(cluster.run_command("admin", "scrub").stdout.strip())
    time.sleep(15)
    if cluster.run_command("wait", "--timeout=30", check=False).returncode != 0:
        return None
    margin = cluster.get_status()["margin"]

    cluster.stop_cluster()
    machine_options = [f"--only={name}" for name in cluster.get_machine_names()[:4]]
    cluster.start_cluster("--no-wait", *machine_options)
    deadline = time.monotonic() + 45
    while time.monotonic() < deadline:
        result = cluster.run_command("view", "-H", check=False)
        if result.returncode == 0 and result.stdout == expected:
            return None
        time.sleep(1)
    return f"`wait` exited with 0 at {margin=}, and with 3 machines down: {get_last_line(result)}"


run_check(check_restart)
