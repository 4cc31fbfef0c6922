"""PY9: Ctrl-C cancels a call, which then sends no further request.

The interrupt arrives after a twentieth of a call's bytes. After KeyboardInterrupt the script counts
the bytes that its own sockets still receive. estimate() and the search for `variants` read every
site nevertheless. The control interrupts export() of the same sites.
"""

import base64
import contextlib
import os
import random
import signal
import socket
import struct
import threading
import time

from clients_helpers import write_records
from common import IS_CONTROL, run_reproducer

import fidelis

SITE_COUNT = 400_000
TCP_INFO_BYTES_RECEIVED_OFFSET = 128
# An ID beside an allele makes the client read the IDs itself.
VARIANTS = ["chr1:10:A:C", "absent"]


def get_received_bytes():
    """Returns the bytes that each TCP socket of this process has received, by its local address."""
    sizes = {}
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            if os.readlink(f"/proc/self/fd/{name}").startswith("socket:"):
                with socket.socket(fileno=os.dup(int(name))) as connection:
                    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256)
                    size = struct.unpack_from("Q", info, TCP_INFO_BYTES_RECEIVED_OFFSET)[0]
                    sizes[connection.getsockname(), connection.getpeername()] = size
    return sizes


def measure_traffic(action):
    before = get_received_bytes()
    action()
    return sum(size - before.get(key, 0) for key, size in get_received_bytes().items())


def interrupt_after(size_bytes, is_finished):
    before = sum(get_received_bytes().values())
    while not is_finished.wait(0.002):
        if sum(get_received_bytes().values()) - before > size_bytes:
            return os.kill(os.getpid(), signal.SIGINT)


def check_promise(cluster, directory):
    generator = random.Random(1)
    records = (
        f"chr1 {10 * index} {base64.b32encode(generator.randbytes(250)).decode()} A C . . . GT 0/1"
        for index in range(1, SITE_COUNT)
    )
    path = write_records(directory / "batch.vcf", ["S1"], records)
    cluster.run_command("ingest", "--batch", "batch", path)
    limit = {"memory_limit_bytes": 128 << 20}
    variants = {"variants": VARIANTS, "force_variants": True, **limit}
    calls = {
        "estimate": lambda client: client.estimate(**limit),
        "read(variants)": lambda client: client.read(**variants),
    }
    if IS_CONTROL:
        calls = {"export": lambda client: client.export(os.devnull, **limit)}
    config_path, percentages = cluster.directory / "client.toml", {}
    for name, call in calls.items():
        with fidelis.connect(config_path, thread_count=1) as client:
            whole_bytes = measure_traffic(lambda call=call: call(client))
        with fidelis.connect(config_path, thread_count=1) as client:
            is_finished = threading.Event()
            threading.Thread(target=interrupt_after, args=(whole_bytes // 20, is_finished)).start()
            try:
                call(client)
                raise RuntimeError(f"{name} ended before the interrupt")
            except KeyboardInterrupt:
                later_bytes = measure_traffic(lambda: time.sleep(6))
            finally:
                is_finished.set()
        print(f"{name}: {whole_bytes=} {later_bytes=}")
        percentages[name] = round(100 * later_bytes / whole_bytes)
    return max(percentages.values()) > 35, (
        "percent of a whole call's bytes that arrive after the interrupt: expected=0 "
        f"actual={percentages}"
    )


signal.signal(signal.SIGINT, signal.default_int_handler)
run_reproducer(check_promise)
