"""WDR7 (C18, S59): after `erasure complete`, the servers keep nothing of a withdrawn batch.

It is documented that the manifest stays. The script searches the nodes' commit records and etcd's
write-ahead log for a sample name of the batch, also inside Zstandard frames.
--control: the batch has another name.
"""

import collections
import ctypes
import ctypes.util
import re

from common import IS_CONTROL, TriggerNotReached, log_step, run_reproducer, write_vcf

NAME = "Jane_Doe_1971_03_02"
ZSTD = ctypes.CDLL(ctypes.util.find_library("zstd"))
ZSTD.ZSTD_findFrameCompressedSize.restype = ZSTD.ZSTD_decompress.restype = ctypes.c_ssize_t


def contains_name(content, name):
    output = ctypes.create_string_buffer(1 << 20)
    for match in re.finditer(re.escape(b"\x28\xb5\x2f\xfd"), content):
        frame = content[match.start() : match.start() + (1 << 20)]
        frame_size = ZSTD.ZSTD_findFrameCompressedSize(frame, ctypes.c_size_t(len(frame)))
        size = ZSTD.ZSTD_decompress(
            output, ctypes.c_size_t(1 << 20), frame, ctypes.c_size_t(max(0, frame_size))
        )
        if size > 0 and name in output.raw[:size]:
            return True
    return name in content


def check_promise(cluster, directory):
    path = write_vcf(directory / "a.vcf", ["other" if IS_CONTROL else NAME], [100])
    cluster.run_command("ingest", "--batch", "a", path)
    cluster.run_command("withdraw", "--yes", "--batch", "a")
    cluster.run_command("wait", "--timeout", 60)
    if not cluster.get_status()["erasure"]["is_complete"]:
        raise TriggerNotReached("the erasure is not complete")
    log_step(cluster.run_command("status").stdout)
    cluster.stop_machines()
    paths = [
        *cluster.directory.glob("machines/*/chunks/*/records/*"),
        *cluster.directory.glob("machines/machine-00/etcd/**/*.wal"),
    ]
    counts = collections.Counter(
        path.suffix for path in paths if contains_name(path.read_bytes(), NAME.encode())
    )
    return bool(
        counts
    ), f"files with the name after the erasure: expected={{}} actual={dict(counts)}"


run_reproducer(check_promise)
