"""A backup has every freeze, however large they are together."""

import re

from harness.rpc import encode_fields, fetch_response, open_connection, parse_fields

# They fill two of the client's pages. Exceeding a response's 64 MiB would take minutes.
FREEZE_COUNT = 20
SITE_DENSITY = encode_fields({100: bytes(256 << 10)})


def call_coordinator(cluster, method, fields):
    with open_connection(cluster, "coordinator", cluster.directory / "admin") as connection:
        error_code, response = fetch_response(connection, method, encode_fields(fields))
    assert error_code == 0, response
    return response


def test_freezes_are_exported_in_pages(cluster, directory):
    """Regression test for H147."""
    names = [f"day-{index:02}-end".encode() for index in range(FREEZE_COUNT)]
    for name in names:
        record = encode_fields({1: name, 5: SITE_DENSITY})
        call_coordinator(cluster, "ImportFreezeRequest", {1: encode_fields({1: record})})

    for max_freeze_bytes, expected_count in ((0, 0), (300_000, 2)):
        response = call_coordinator(cluster, "ExportCatalogRequest", {3: max_freeze_bytes})
        assert len(parse_fields(response)[7]) == expected_count
    cluster.run_command("backup", "create", directory / "backup")
    content = min((directory / "backup").glob("snapshot.*")).read_bytes()
    assert re.findall(rb"day-\d+-end", content) == names
