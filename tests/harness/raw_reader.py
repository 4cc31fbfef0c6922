"""Reads from the nodes as a modified client could."""

from harness.rpc import (
    encode_fields,
    fetch_final_response,
    fetch_response_frame,
    open_connection,
    parse_fields,
)
from harness.users import add_user

SERVED, NOT_FOUND, CONFLICT, PERMISSION_DENIED = 0, 2, 5, 6
TILE_KIND, SITE_KIND = 1, 2


class RawReader:
    """A user who sends the requests of a scan without the client library."""

    def __init__(self, cluster, name):
        self.cluster = cluster
        self.credentials = add_user(cluster, name, "reader") / "user"

    def call_server(self, server, machine, method, fields):
        with open_connection(self.cluster, server, self.credentials, machine) as connection:
            code, response = fetch_final_response(connection, method, encode_fields(fields))
        assert code == 0, response
        return parse_fields(response)

    def plan_tile(self, sample_name, slot_kind=TILE_KIND):
        """Returns the machine and the ChunkId of one tile of the sample, and the plan's grant."""
        request = {2: sample_name.encode()}
        plan = self.call_server("coordinator", "machine-00", "PlanScanRequest", request)
        nodes = map(parse_fields, parse_fields(b"".join(plan[1]))[4])
        machines = {node[1][0]: node[2][0].decode() for node in nodes}
        batch = parse_fields(plan[2][0])
        slots = ((located, parse_fields(located[3][0])) for located in map(parse_fields, batch[6]))
        located, slot = next(pair for pair in slots if pair[1][1] == [slot_kind])
        primary = parse_fields(slot[5][0])
        indexes = {2: sum(located[1]), 3: sum(located[2]), 5: sum(primary[4])}
        chunk_id = b"\x09" + batch[1][0] + encode_fields(indexes)
        return (machines[primary[5][0]], chunk_id), b"".join(batch[30])

    def plan_site_task(self, batch_name):
        """Returns the machine and a ChunkTask, without its task, of the batch's only site chunk.

        It has `is_grant_renewed`.
        """
        samples = self.cluster.run_command("samples", "--batch", batch_name).stdout.split()
        (machine, chunk_id), grant = self.plan_tile(samples[0], SITE_KIND)
        request = {2: samples[0].encode()}
        plan = self.call_server("coordinator", "machine-00", "PlanScanRequest", request)
        slots = [parse_fields(parse_fields(slot)[3][0]) for slot in parse_fields(plan[2][0])[6]]
        (digest,) = [parse_fields(slot[5][0])[2][0] for slot in slots if slot[1] == [SITE_KIND]]
        return machine, {1: chunk_id, 2: digest, 5: encode_fields({2: grant, 3: 1})}

    def run_site_task(self, planned_task, operator_fields):
        """Returns the error code and the result of a SitesOperator."""
        machine, fields = planned_task
        task = encode_fields(fields | {3: encode_fields({8: encode_fields(operator_fields)})})
        with open_connection(self.cluster, "node-0", self.credentials, machine) as connection:
            request = encode_fields({1: task})
            code, response, result = fetch_response_frame(connection, "RunTasksRequest", request)
        assert code == 0, response
        return sum(parse_fields(parse_fields(response)[1][0])[1]), result

    def read_page(self, tile, grant):
        """Returns the error code of the read."""
        machine, chunk_id = tile
        read = encode_fields({1: chunk_id, 2: 0, 3: 1, 10: encode_fields({2: grant})})
        response = self.call_server("node-0", machine, "ReadChunksRequest", {1: read})
        return sum(parse_fields(response[1][0])[1])
