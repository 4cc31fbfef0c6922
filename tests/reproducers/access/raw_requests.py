"""Sends a reader's requests in the documented wire format, as the user "ada" whose directory is
beside the cluster's.
"""

from harness.rpc import (
    FRAME_HEADER,
    encode_fields,
    open_connection,
    parse_fields,
    receive_bytes,
    send_request,
)

TILE_KIND, SITE_KIND = 1, 2
KEEPALIVE_KIND, DELAY_KIND = 5, 6


def call_server(cluster, server, machine, method, fields):
    """Returns the fields of the response, and its attachment."""
    with open_connection(
        cluster, server, cluster.directory.parent / "ada" / "user", machine
    ) as connection:
        send_request(connection, method, encode_fields(fields))
        while True:
            _, _, kind, code, _, _, message_size, attachment_size, _ = FRAME_HEADER.unpack(
                receive_bytes(connection, FRAME_HEADER.size)
            )
            body = receive_bytes(connection, message_size + attachment_size)
            if kind not in (KEEPALIVE_KIND, DELAY_KIND):
                assert code == 0, body
                return parse_fields(body[:message_size]), body[message_size:]


def plan_chunk(cluster, slot_kind, is_grant_renewed=False):
    """Plans a scan of everything. Returns the machine of the first primary of `slot_kind`, and its
    ChunkTask without the TileTask.
    """
    plan, _ = call_server(cluster, "coordinator", "machine-00", "PlanScanRequest", {})
    machines = {
        node[1][0]: node[2][0].decode()
        for node in map(parse_fields, parse_fields(b"".join(plan[1]))[4])
    }
    batch = parse_fields(plan[2][0])
    located = next(
        slot for slot in map(parse_fields, batch[6]) if parse_fields(slot[3][0])[1] == [slot_kind]
    )
    primary = parse_fields(parse_fields(located[3][0])[5][0])
    chunk_id = (
        b"\x09"
        + batch[1][0]
        + encode_fields({2: sum(located[1]), 3: sum(located[2]), 5: sum(primary[4])})
    )
    return machines[primary[5][0]], {
        1: chunk_id,
        2: primary[2][0],
        5: encode_fields({2: batch[30][0], 3: int(is_grant_renewed)}),
    }


def run_task(cluster, chunk, task_fields):
    """Returns the error code and the result of a TileTask on a result of plan_chunk()."""
    machine, chunk_fields = chunk
    request = {1: encode_fields(chunk_fields | {3: encode_fields(task_fields)})}
    response, attachment = call_server(cluster, "node-0", machine, "RunTasksRequest", request)
    return sum(parse_fields(response[1][0])[1]), attachment
