"""A later format version is refused, and a damaged one is not taken for it."""

import re

from harness.rpc import encode_message, fetch_final_response, open_connection

UNSUPPORTED_CODE = 13


def test_node_starts_with_a_flipped_bit_in_its_format_version(cluster):
    machine = cluster.get_machine_names()[-1]
    cluster.kill_machines([machine])
    path = cluster.get_machine_directory(machine) / "chunks" / "node-0" / "identity.toml"
    content = path.read_text()
    path.write_text(re.sub(r"\d", lambda digit: chr(ord(digit[0]) ^ 4), content, count=1))
    cluster.start_cluster()
    assert path.read_text().splitlines()[:3] == content.splitlines()[:3]


def test_manifest_of_a_later_version_is_refused(cluster):
    def begin_ingest(format_version):
        text = (
            f"manifest {{ format_version: {format_version} attempt_id: {format_version}"
            ' batch_name: "only" sample_names: "A" }'
        )
        message = encode_message("coordinator", "BeginIngestRequest", text)
        with open_connection(cluster, "coordinator", cluster.directory / "admin") as connection:
            return fetch_final_response(connection, "BeginIngestRequest", message)[0]

    assert begin_ingest(99) == UNSUPPORTED_CODE
    assert begin_ingest(1) == 0
