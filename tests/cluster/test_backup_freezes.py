"""A backup has every freeze, however large they are together."""

import re

from harness.rpc import encode_fields, fetch_response, open_connection

# A response has at most 64 MiB. Real freezes need several hundred records, and minutes, for that.
FREEZE_COUNT = 66
SITE_DENSITY = encode_fields({100: bytes(1 << 20)})


def test_freezes_beyond_one_response_are_backed_up(cluster, directory):
    """Regression test for H147."""
    names = [f"day-{index:02}-end".encode() for index in range(FREEZE_COUNT)]
    for name in names:
        freeze = encode_fields({1: encode_fields({1: name, 5: SITE_DENSITY})})
        with open_connection(cluster, "coordinator", cluster.directory / "admin") as connection:
            response = fetch_response(connection, "ImportFreezeRequest", encode_fields({1: freeze}))
        assert response == (0, b"")

    cluster.run_command("backup", "create", directory / "backup")
    content = min((directory / "backup").glob("snapshot.*")).read_bytes()
    assert re.findall(rb"day-\d+-end", content) == names
    cluster.run_command("admin", "restripe", "--yes")
