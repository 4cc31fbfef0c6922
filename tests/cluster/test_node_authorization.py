"""Requests that a node must refuse, and requests that need an audit line."""

import json
import re
import select
import socket
import struct

import pytest

from harness import Cluster, rpc
from harness.batch_inputs import write_batch
from harness.chunk_files import get_chunk_machine, list_chunk_files
from harness.command_results import try_command
from harness.deployment import read_server_config
from harness.digests import compute_digest
from harness.errors import require_condition
from harness.modes import IS_CONTROL
from harness.rpc import (
    call_method,
    encode_fields,
    fetch_final_response,
    open_connection,
    parse_fields,
)
from harness.servers import start_fast_erasure_cluster
from harness.small_vcf import write_small_vcf
from harness.users import add_user, run_as
from harness.vcf_text import GENOTYPE_LINE, write_vcf_with_header

pytestmark = pytest.mark.timeout(900)


TILE_KIND, PARITY_KIND = 1, 3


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


def test_verify_stripe_needs_grant(directory):
    """Regression test for S4. VerifyStripeRequest gives an ingester chunk content without a grant.

    docs/reference/security.md: "A node serves a user, admins included, only the chunks that a
    coordinator has granted to that user's key", and "No cell of a withdrawn sample".

    The node reads the chunk that the request describes with its own credentials, and compares the
    digest of its first size_bytes with the caller's. Cases: content For a committed tile with a
    withdrawn sample, the answer shows whether one byte at a chosen offset is right. address The
    node connects to an address from the request that belongs to no node. In the control, the user
    is a reader.
    """
    records = [f"chr1 {pos} . A C . . . GT {pos % 3 // 2}/{pos % 2} 0/1" for pos in range(1, 200)]
    path = write_vcf_with_header(
        directory / "a.vcf", ["##contig=<ID=chr1>", GENOTYPE_LINE], ["A1", "A2"], records
    )
    violations = []
    with (
        start_fast_erasure_cluster(directory / "cluster") as cluster,
        socket.create_server(("127.0.0.1", 0)) as listener,
    ):
        cluster.ingest_batch("first", "--samples-per-tile=2", path, wait=True)
        credentials = add_user(cluster, "user", "reader" if IS_CONTROL else "ingester") / "user"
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
    assert not violations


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


def test_lost_chunk_refuses_other_content(directory, exit_stack):
    """Regression test for W56. A node accepts an ingester's write of other content under a
    committed chunk's ID.

    One chunk file of a committed batch is lost while maintenance is paused. A client with the
    ingester role sends a WriteChunkRequest (docs/internals/format/wire.md) with that ID and another
    batch's tile. The control does not lose the file, and the node refuses the same request.
    """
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
    assert not is_wrong, (
        f"{error_code=} {is_wrong=} {is_default_wrong=}; after a scrub {is_repaired=}"
    )


ATTEMPT = "attempt_id: 7"


def format_stripe(digest):
    primary = f'primary {{ size_bytes: 1 digest: "{digest * 16}" }}'
    slots = [f"slots {{ kind: SLOT_KIND_{kind} {primary} }}" for kind in ["SITE"] + ["PARITY"] * 3]
    return f"stripe {{ {ATTEMPT} {' '.join(slots)} }}"


def test_stripe_is_placed_with_one_content(directory, exit_stack):
    """Regression test for W56. An ingester obtains write grants for two contents of one stripe.

    The grant of the content that it does not record admits that content on a node that has lost the
    committed chunk. The control places the same content twice.
    """
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    credentials = add_user(cluster, "center", "ingester") / "user"

    def call_coordinator(machine, method, message):
        if isinstance(message, str):
            message = rpc.encode_message("coordinator", method, message)
        with rpc.open_connection(cluster, "coordinator", credentials, machine) as connection:
            return rpc.fetch_final_response(connection, method, message)

    manifest = f'manifest {{ format_version: 1 {ATTEMPT} batch_name: "open" sample_names: "A" }}'
    code, response = call_coordinator("machine-00", "BeginIngestRequest", manifest)
    assert code == 0, response
    code, placement = call_coordinator("machine-00", "PlaceStripeRequest", format_stripe("a"))
    assert code == 0, placement

    digest = "a" if IS_CONTROL else "b"
    stripe = rpc.parse_fields(placement)[1][0].replace(b"a" * 16, digest.encode() * 16)
    results = {
        method: call_coordinator("machine-01", method, rpc.encode_fields({1: stripe}))
        for method in ("PlaceStripeRequest", "RecordStripeRequest")
    }
    for code, response in results.values():
        assert code == 0 or (b"placed with other content" in response and not IS_CONTROL), response
    accepted = [method for method, (code, _) in results.items() if code == 0]
    assert not accepted or IS_CONTROL, f"with {digest=}, {accepted=}"


SAMPLE_NAMES = ["HG017", "HG242", "HG385", "HG569"]


def list_audited_methods(cluster, user):
    paths = cluster.directory.glob("machines/*/audit/*.jsonl")
    entries = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    return sorted({entry["method"] for entry in entries if entry["user"] == user})


def collect_suggested_names(cluster, user_directory):
    names = set()
    with open_connection(cluster, "coordinator", user_directory / "user") as connection:
        for digit in range(10):
            request = encode_fields({1: f"HG{digit}??".encode()})
            response = fetch_final_response(connection, "FindSamplesRequest", request)[1]
            names.update(re.findall(r'did you mean "(\w+)"', response.decode(errors="replace")))
    return sorted(names)


def count_readable_records(cluster, user_directory):
    with open_connection(cluster, "node-0", user_directory / "user") as connection:
        code, response = fetch_final_response(connection, "ListRecordsRequest")
        names = parse_fields(response)[1] if code == 0 else []
        requests = [encode_fields({1: name}) for name in names if name.startswith(b"event.")]
        return sum(call_method(connection, "GetRecordRequest", item) == 0 for item in requests)


def test_each_request_has_an_audit_line(directory):
    """Regression test for S26. Each sample listing, ingest step and admin request has an audit
    line, or is refused.

    Cases:
    - names: A reader lists sample names through the suggestions of FindSamplesRequest.
    - record: An admin reads the event records, which hold the manifests, with GetRecordRequest.
    - part: The step that makes a part durable, FinishPartRequest, has no line.

    In the control, the users run `fidelis samples`, and the expected method is BeginIngestRequest.
    """
    with Cluster(directory / "cluster") as cluster:
        users = {role: add_user(cluster, f"{role}1", role) for role in ("reader", "admin")}
        path = write_small_vcf(directory / "week.vcf", SAMPLE_NAMES)
        cluster.ingest_batch("week", "--threads=2", "--part=1/1", path)
        part_methods = list_audited_methods(cluster, "admin")
        cluster.ingest_batch("week", "--commit")
        cluster.run_command("withdraw", "--yes", SAMPLE_NAMES[0])
        if IS_CONTROL:
            results = {role: run_as(cluster, users[role], "samples").stdout for role in users}
            require_condition(all(results.values()), f"{results=}")
        else:
            results = {
                "reader": collect_suggested_names(cluster, users["reader"]),
                "admin": count_readable_records(cluster, users["admin"]),
            }
        violations = [
            f"the {role} has no audit line, but received names or records: {result}"
            for role, result in results.items()
            if result and not list_audited_methods(cluster, f"{role}1")
        ]
    if ("BeginIngestRequest" if IS_CONTROL else "FinishPartRequest") not in part_methods:
        violations.append(f"a finished part has only the lines {part_methods}")
    assert not violations
