"""P2, P4, SEC2: a node accepts an ingester's write of other content under a committed chunk's ID.

One chunk file of a committed batch is lost while maintenance is paused. A client with the ingester
role sends a WriteChunkRequest (docs/format/wire.md) with that ID and another batch's tile.
--control does not lose the file, and the node refuses the same request.
"""

import struct

from common import (
    IS_CONTROL,
    get_chunk_machine,
    list_chunk_files,
    run_reproducer,
    try_command,
    write_batch,
)

from harness import Cluster, rpc
from harness.users import add_user

PAGE_SIZE, PAGE_PAYLOAD_SIZE = 4096, 4092
SLOT_KIND_TILE = 1


def compute_crc32c(content):
    checksum = 0xFFFFFFFF
    for byte in content:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def read_chunk_file(path):
    """Returns the data pages, and the serialized ChunkId and Stripe of a one-page trailer."""
    content = path.read_bytes()
    (descriptor_size,) = struct.unpack("<I", content[-8:-4])
    descriptor = rpc.parse_fields(content[-PAGE_SIZE:][:descriptor_size])
    return content[:-PAGE_SIZE], descriptor[1][0], descriptor[3][0]


def ingest_tile(cluster, batch_name, path):
    """Returns the file of the batch's only sample-major chunk."""
    former_paths = set(list_chunk_files(cluster))
    cluster.ingest_batch(batch_name, path, "--threads=2", wait=True)
    (tile_path,) = (
        path
        for path in set(list_chunk_files(cluster, "*-0-primary-*")) - former_paths
        if rpc.parse_fields(rpc.parse_fields(read_chunk_file(path)[2])[4][0])[1] == [SLOT_KIND_TILE]
    )
    return tile_path


def make_write_frame(source_path, target_path):
    pages, _, source_stripe = read_chunk_file(source_path)
    _, chunk_id, _ = read_chunk_file(target_path)
    attempt_text, stripe_text, *_, generation_text = target_path.stem.split("-")
    identity = struct.pack("<QIIII", int(attempt_text, 16), int(stripe_text), 0, 0, 0)
    # With slot_index=0, a ChunkId has only the first two fields of a Stripe.
    slots = rpc.parse_fields(source_stripe)[4]
    stripe = chunk_id + b"".join(rpc.encode_fields({4: slot}) for slot in slots)
    message = rpc.encode_fields({1: chunk_id, 2: int(generation_text), 4: 1, 5: stripe})
    attachment = b""
    for page_index in range(len(pages) // PAGE_SIZE):
        payload = pages[page_index * PAGE_SIZE :][:PAGE_PAYLOAD_SIZE]
        checksum = compute_crc32c(identity + struct.pack("<Q", page_index) + payload)
        attachment += payload + struct.pack("<I", checksum)
    name, request_header = b"fidelis.proto.WriteChunkRequest", rpc.REQUEST_HEADER.pack(60_000, 1, 0)
    sizes = (len(name), len(request_header), len(message), len(attachment))
    header = rpc.FRAME_HEADER.pack(b"FD", rpc.WIRE_VERSION, rpc.REQUEST_KIND, 0, *sizes, 1)
    return header + name + message + request_header + attachment


def check_promise(directory, exit_stack):
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    credentials = next(add_user(cluster, "center", "ingester").glob("*.key")).with_suffix("")
    path = write_batch(directory, "first", sample_count=2)
    rows = [line.split("\t") for line in path.read_text().replace("first", "other").splitlines()]
    other_path = directory / "other.vcf"
    other_path.write_text("".join("\t".join(row[:9] + row[:8:-1]) + "\n" for row in rows))
    target_path = ingest_tile(cluster, "first", path)
    frame = make_write_frame(ingest_tile(cluster, "other", other_path), target_path)
    query = ["view", "-H", "-s", "first_0"]
    expected_output = cluster.run_command(*query, "--layout=position").stdout

    cluster.run_command("admin", "pause-maintenance")
    if not IS_CONTROL:
        target_path.unlink()
    print("missing_chunk_count:", cluster.get_status()["missing_chunk_count"])
    machine = get_chunk_machine(target_path)
    with rpc.open_connection(cluster, "node-0", credentials, machine) as connection:
        connection.sendall(frame)
        kind = rpc.KEEPALIVE_KIND
        while kind == rpc.KEEPALIVE_KIND:
            kind, error_code = rpc.FRAME_HEADER.unpack(connection.recv(rpc.FRAME_HEADER.size))[2:4]
    print("missing_chunk_count:", cluster.get_status()["missing_chunk_count"])
    result = try_command(cluster, *query, "--layout=sample")
    default_result = try_command(cluster, *query)
    is_wrong = result.returncode == 0 and result.stdout != expected_output
    is_default_wrong = default_result.stdout != expected_output
    cluster.run_command("admin", "resume-maintenance")
    cluster.wait_for_chunks()
    print(cluster.run_command("admin", "scrub").stdout)
    try_command(cluster, "wait", "--timeout=20")
    is_repaired = try_command(cluster, *query, "--layout=sample").stdout == expected_output
    return is_wrong, f"{error_code=} {is_wrong=} {is_default_wrong=}; after a scrub {is_repaired=}"


run_reproducer(check_promise)
