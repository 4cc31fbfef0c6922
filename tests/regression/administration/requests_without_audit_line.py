"""SEC12: each sample listing, ingest step and admin request has an audit line, or is refused.

Cases:
  names   A reader lists sample names through the suggestions of FindSamplesRequest.
  record  An admin reads the event records, which hold the manifests, with GetRecordRequest.
  part    The step that makes a part durable, FinishPartRequest, has no line.
With --control, the users run `fidelis samples`, and the expected method is BeginIngestRequest.
"""

import json
import re

from common import IS_CONTROL, require_condition, run_reproducer

from harness import Cluster
from harness.rpc import (
    call_method,
    encode_fields,
    fetch_final_response,
    open_connection,
    parse_fields,
)
from harness.small_vcf import write_small_vcf
from harness.users import add_user, run_as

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


def check_promise(directory):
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
    return violations


run_reproducer(check_promise)
