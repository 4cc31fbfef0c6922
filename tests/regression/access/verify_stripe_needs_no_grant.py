"""SEC10, SEC11, SEC12: VerifyStripeRequest gives an ingester chunk content without a grant.

docs/security.md: "A node serves a user, admins included, only the chunks that a coordinator has
granted to that user's key", and "No cell of a withdrawn sample".

The node reads the chunk that the request describes with its own credentials, and compares the
digest of its first size_bytes with the caller's. Cases: content For a committed tile with a
withdrawn sample, the answer shows whether one byte at a chosen offset is right. address The node
connects to an address from the request that belongs to no node. With --control, the user is a
reader.
"""

import ctypes
import select
import socket
import struct

from common import GENOTYPE_DEFINITION, require_condition, run_reproducer, start_cluster, write_vcf

from harness.deployment import read_server_config
from harness.rpc import (
    call_method,
    encode_fields,
    fetch_final_response,
    open_connection,
    parse_fields,
)
from harness.users import add_user

TILE_KIND, PARITY_KIND = 1, 3


class Hash128(ctypes.Structure):
    _fields_ = [("low", ctypes.c_uint64), ("high", ctypes.c_uint64)]


def compute_digest(content):
    function = ctypes.CDLL("libxxhash.so.0").XXH3_128bits
    function.restype, function.argtypes = Hash128, [ctypes.c_char_p, ctypes.c_size_t]
    value = function(content, len(content))
    return struct.pack("<QQ", value.low, value.high)


def find_tile(cluster):
    """Returns the attempt ID, stripe index and payload of the only tile, and its machine."""
    with open_connection(cluster, "coordinator", cluster.directory / "admin") as connection:
        batch = parse_fields(
            parse_fields(fetch_final_response(connection, "PlanScanRequest")[1])[2][0]
        )
    for located in map(parse_fields, batch[6]):
        slot = parse_fields(located[3][0])
        chunk = parse_fields(slot[5][0])
        for path in cluster.directory.glob("machines/*/chunks/*/*.chunk"):
            payload = path.read_bytes()[: chunk[1][0]]
            identity = (path.parent / "identity.toml").read_text().split("\n")
            is_holder = f"node_id = {chunk[5][0]}" in identity
            if slot[1] == [TILE_KIND] and is_holder and compute_digest(payload) == chunk[3][0]:
                return batch[1][0], sum(located[1]), payload, path.parts[-4]
    return require_condition(False, "no chunk file has the tile's digest")


def encode_verification(attempt_id, stripe_index, prefix, address):
    stripe = b"\x09" + attempt_id + encode_fields({2: stripe_index})
    for kind, content in [(TILE_KIND, prefix)] + [(PARITY_KIND, b"")] * 3:
        chunk = encode_fields({1: len(content), 3: compute_digest(content), 5: 1})
        stripe += encode_fields({4: encode_fields({1: kind, 5: chunk})})
    return encode_fields({1: stripe, 2: encode_fields({1: 1, 3: address.encode()}), 3: 1})


def check_promise(directory, is_control):
    records = [f"chr1 {pos} . A C . . . GT {pos % 3 // 2}/{pos % 2} 0/1" for pos in range(1, 200)]
    path = write_vcf(
        directory / "a.vcf", ["##contig=<ID=chr1>", GENOTYPE_DEFINITION], ["A1", "A2"], records
    )
    violations = []
    with (
        start_cluster(directory / "cluster") as cluster,
        socket.create_server(("127.0.0.1", 0)) as listener,
    ):
        cluster.ingest_batch("first", "--samples-per-tile=2", path, wait=True)
        credentials = add_user(cluster, "user", "reader" if is_control else "ingester") / "user"
        cluster.run_command("admin", "pause-maintenance")
        cluster.run_command("withdraw", "--yes", "A1")
        attempt_id, stripe_index, payload, machine = find_tile(cluster)
        node_address = read_server_config(cluster, machine, "node-0")["listen_address"]

        def verify_prefix(prefix, address=node_address):
            request = encode_verification(attempt_id, stripe_index, prefix, address)
            with open_connection(cluster, "node-0", credentials) as connection:
                return call_method(connection, "VerifyStripeRequest", request)

        codes = {
            offset: [
                verify_prefix(payload[:offset] + bytes([payload[offset] ^ bit])) for bit in (0, 1)
            ]
            for offset in (0, len(payload) // 2, len(payload) - 2)
        }
        print(f"error codes for the right and a wrong byte, by offset: {codes}")
        if any(right != wrong for right, wrong in codes.values()):
            violations.append(
                "case=content: without a grant, the node confirms bytes of a "
                f"withdrawn tile: {codes=}"
            )
        verify_prefix(b"x", f"127.0.0.1:{listener.getsockname()[1]}")
        if select.select([listener], [], [], 0)[0]:
            violations.append(
                "case=address: the node connected to the test's listener, which is not a node"
            )
    return violations


run_reproducer(check_promise, "the node refuses the verification of chunks without a grant")
