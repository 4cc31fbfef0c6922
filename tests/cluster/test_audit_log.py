"""No read goes unaudited, and the audit log is bounded."""

import json

import pytest

from harness import Cohort, wait_until
from harness.users import add_user, run_as

COHORT = Cohort(samples_per_batch=2000, site_count=10)


@pytest.fixture(scope="module")
def cluster(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    cluster.ingest_batch("first", COHORT.write_batch(tmp_path_factory.mktemp("input")))
    return cluster


def read_lines(cluster):
    paths = cluster.directory.glob("machines/*/audit/*.jsonl")
    return [line for path in paths for line in path.read_text().split("\n")[:-1]]


def find_entry(cluster, user, method):
    entries = map(json.loads, read_lines(cluster))
    return next((e for e in entries if (e["user"], e["method"]) == (user, method)), None)


def test_audit_log_names_user_samples_regions_and_administration(cluster):
    user = add_user(cluster, "audited", "reader")
    sample = COHORT.get_sample_names()[3]
    assert run_as(cluster, user, "view", "-s", sample, "-r", "chr17:101-200").returncode == 0
    cluster.run_command("admin", "resume-maintenance")
    request = find_entry(cluster, "audited", "PlanScanRequest")["request"]
    assert request["sample_names"] == [sample]
    assert request["regions"] == [{"contig": "chr17", "start": 100, "end": 200}]
    for method in ("AddUserRequest", "SetMaintenancePausedRequest"):
        assert find_entry(cluster, "admin", method)


def test_mask_fields_and_freeze_listing_are_logged(cluster):
    """Regression test for S85."""
    user = add_user(cluster, "masking", "reader")
    options = ["-r", "chr17:1-2", "--fields=GT", "--min-gq=30", "--absent-mask-field=mask"]
    assert run_as(cluster, user, "view", *options).returncode == 0
    assert {"GT", "GQ"} <= set(
        find_entry(cluster, "masking", "PlanScanRequest")["request"]["field_names"]
    )
    assert run_as(cluster, user, "freeze", "list").returncode == 0
    assert find_entry(cluster, "masking", "ListFreezesRequest")


def test_writing_of_stripes_is_logged(cluster):
    attempt_id = find_entry(cluster, "admin", "CommitBatchRequest")["request"]["attempt_id"]
    stripe = find_entry(cluster, "admin", "RecordStripeRequest")["request"]["stripe"]
    assert stripe["attempt_id"] == attempt_id
    assert "slots" not in stripe


def test_confirmation_of_a_revocation_is_logged(cluster):
    user = add_user(cluster, "certified", "reader")
    cluster.run_command("user", "revoke", "--certificate", user / "user.crt")
    assert find_entry(cluster, "admin", "ConfirmRevocationsRequest")


def test_fields_are_logged(cluster):
    user = add_user(cluster, "selective", "reader")
    assert run_as(cluster, user, "view", "--fields=GT,DP").returncode == 0
    request = find_entry(cluster, "selective", "PlanScanRequest")["request"]
    assert sorted(request["field_names"]) == ["DP", "GT"]


def test_refusals_are_logged(cluster):
    user = add_user(cluster, "refused", "reader")
    assert run_as(cluster, user, "user", "list").returncode != 0
    cluster.run_command("user", "revoke", "refused")
    assert run_as(cluster, user, "status").returncode != 0
    for method, reason in [("ListUsersRequest", "role reader"), ("GetStatusRequest", "revoked")]:
        entry = wait_until(lambda name=method: find_entry(cluster, "refused", name))
        assert reason in entry["refusal"]


def test_long_selection_is_abbreviated_and_stored_in_a_file(cluster, tmp_path):
    user = add_user(cluster, "bulk", "reader")
    names = COHORT.get_sample_names()[1:]
    (tmp_path / "names").write_text("\n".join(names))
    assert run_as(cluster, user, "view", "-S", tmp_path / "names").returncode == 0
    assert max(map(len, read_lines(cluster))) < 8192
    entry = find_entry(cluster, "bulk", "PlanScanRequest")
    assert entry["request"]["sample_names_count"] == len(names)
    assert list(cluster.directory.glob(f"machines/*/audit/{entry['request_file']}"))


def test_scan_needs_one_coordinator_that_can_write_its_line(cluster):
    user = add_user(cluster, "blocked", "reader")
    paths = [cluster.get_machine_directory(name) / "audit" for name in cluster.get_machine_names()]
    for path in paths:
        path.mkdir(exist_ok=True)
        path.rename(path.with_name("saved"))
        path.touch()

    def restore_directory(path):
        path.unlink()
        path.with_name("saved").rename(path)

    def have_all_refused():
        logs = cluster.directory.glob("logs/*.coordinator.log")
        return all(b"cannot write the audit log" in log.read_bytes() for log in logs)

    arguments = ("view", "--config", user / "client.toml", "-o", user / "output.vcf")
    with cluster.start_command(*arguments) as scan:
        wait_until(lambda: scan.poll() is not None or have_all_refused())
        early_exit_code = scan.poll()
        restore_directory(paths.pop())
    for path in paths:
        restore_directory(path)
    assert early_exit_code is None and scan.returncode == 0
    assert find_entry(cluster, "blocked", "PlanScanRequest")
