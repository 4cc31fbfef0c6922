"""Stores the whole directory of a stopped local cluster, and restores it years later."""

import contextlib
import decimal
import fcntl
import itertools
import re
import shutil
import struct
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.cohort import split_records
from harness.commands import run_program

# etcd's data contains its members' addresses, so a stored cluster has fixed ports. These are below
# the ports that `cluster up` allocates.
FIRST_PORT = 10100


@contextlib.contextmanager
def lock_fixed_ports(first_port: int = FIRST_PORT) -> Iterator[None]:
    with open(f"/tmp/fidelis-port-{first_port}.lock", "a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield


def assign_fixed_ports(cluster: Cluster, first_port: int = FIRST_PORT) -> None:
    """Leaves a directory from which `cluster up` creates an empty cluster on the fixed ports."""
    cluster.start_cluster("--no-wait")
    cluster.stop_cluster()
    path = cluster.directory / "deployment.json"
    ports = itertools.count(first_port)
    deployment = re.sub(r'(?<=port": )\d+', lambda _: str(next(ports)), path.read_text())
    shutil.rmtree(cluster.directory)
    cluster.directory.mkdir()
    path.write_text(deployment)


def archive_deployment(directory: Path, archive_path: Path) -> None:
    # etcd preallocates 64 MB for each log file.
    for path in directory.glob("**/member/wal/*"):
        run_program("cp", "--sparse=always", path, directory / "sparse")
        (directory / "sparse").replace(path)
    options = ["--sparse", "--sort=name", "--owner=0", "--group=0", "--exclude=./logs"]
    # A node's location file describes the mounts of the machine that wrote the archive.
    options.append("--exclude=*.location")
    run_program("tar", "-cJf", archive_path, *options, "-C", directory, ".")


def reissue_certificate(path: Path, *signer_options: object, serial_number: str = "") -> str:
    """Returns the certificate with new dates, and the same key, serial number and extensions."""
    command = ["openssl", "x509", "-copy_extensions", "copyall"]
    key_path = path.with_suffix(".key")
    request = run_program(*command, "-in", path, "-x509toreq", "-key", key_path).stdout
    serial_line = run_program(*command, "-in", path, "-noout", "-serial").stdout
    options = [
        "-set_serial",
        serial_number or serial_line.strip().replace("serial=", "0x"),
        "-days",
        365,
    ]
    return str(run_program(*command, "-req", *options, *signer_options, input=request).stdout)


def restore_deployment(archive_path: Path, directory: Path) -> None:
    """Changes only the dates of the certificates, so that the archive never expires."""
    run_program("tar", "-xf", archive_path, "--no-same-owner", "--touch", "-C", directory)
    etcd_paths = {*directory.glob("config/*/etcd*.crt"), directory / "ca/etcd/ca.crt"}
    # Since format 2, a user's certificate is signed by an issuer, whose certificate follows it.
    issuer_paths = {
        user_path: issuer_path
        for user_path in directory.glob("users/*/user.crt")
        for issuer_path in directory.glob("config/*/issuer.crt")
        if issuer_path.read_text() in user_path.read_text()
    }
    cluster_paths = set(directory.rglob("*.crt")) - etcd_paths - set(issuer_paths)
    for authority, paths in (("cluster", cluster_paths), ("etcd", etcd_paths)):
        root_path = directory / "ca" / authority / "ca.crt"
        key_path = root_path.with_suffix(".key")
        root = reissue_certificate(root_path, "-key", key_path)
        for path in paths:
            if path.name.endswith("ca.crt"):
                path.write_text(root)
            else:
                path.write_text(reissue_certificate(path, "-CA", root_path, "-CAkey", key_path))
    for path, issuer_path in issuer_paths.items():
        options = ["-CA", issuer_path, "-CAkey", issuer_path.with_suffix(".key")]
        path.write_text(reissue_certificate(path, *options) + issuer_path.read_text())


def run_as_stored_user(
    cluster: Cluster, user: str, *arguments: object, **options: Any
) -> subprocess.CompletedProcess[Any]:
    """The catalog ends a user's access at the original expiry, so then the administrator acts."""
    rows = map(str.split, cluster.run_command("user", "list").stdout.splitlines())
    state = next(row[2] for row in rows if row[0] == user)
    directory = cluster.directory if state == "expired" else cluster.directory / "users" / user
    return cluster.run_command(*arguments, f"--config={directory / 'client.toml'}", **options)


def split_info_column(row: list[str]) -> dict[str, str]:
    return dict(re.findall(r"([^;=]+)=([^;]*)", row[7]))


def assert_added_info(rows: list[list[str]], expected_outputs: dict[str, list[str]]) -> None:
    """Checks DP and MQ against the records of the single batches."""

    def list_row_keys(rows: list[list[str]]) -> Iterator[tuple[object, ...]]:
        occurrence_counts: Counter[object] = Counter()
        for row in rows:
            site = (*row[:2], *row[3:5], split_info_column(row).get("END"))
            occurrence_counts[site] += 1
            yield (*site, occurrence_counts[site])

    sources = defaultdict(list)
    for selection in ("calls --layout=sample", "dosages", "irregular --layout=sample"):
        records = [line.split("\t") for line in expected_outputs[f"view --batch={selection}"][1:]]
        for key, record in zip(list_row_keys(records), records, strict=True):
            sources[key].append(split_info_column(record))
    for key, row in zip(list_row_keys(rows), rows, strict=True):
        info = split_info_column(row)
        for name in ("DP", "MQ"):
            value, *other_values = {source.get(name) for source in sources[key]}
            assert info.get(name) == (None if other_values else value), row[:8]


def round_frequencies(pair: re.Match[str]) -> str:
    context = decimal.Context(prec=6, rounding=decimal.ROUND_HALF_UP)

    def round_frequency(text: str) -> str:
        (value,) = struct.unpack("f", struct.pack("f", float(text)))
        return f"{float(context.create_decimal(value)):g}"

    texts = pair[1].split(",")
    return "AF=" + ",".join(text if text == "." else round_frequency(text) for text in texts)


def assert_release_output(
    command: str, output: str, expected_outputs: dict[str, list[str]]
) -> None:
    """Compares `output` with that of 0.1.0, which across batches lacked the keys DP and MQ."""
    rows = [line.split("\t") for line in split_records(output)]
    # That version printed the generator's stored AF with six digits.
    for row in rows:
        if len(row) > 7:
            row[7] = re.sub(r"(?<![^;])AF=([^;]*)", round_frequencies, row[7])
    if "--freeze" in command:
        assert_added_info(rows[1:], expected_outputs)
        for row in rows:
            row[7] = re.sub(r"\b(DP|MQ)=[^;]*;", "", row[7])
    assert list(map("\t".join, rows)) == expected_outputs[command], command


def keep_hidden_info_keys(cluster: Cluster) -> None:
    """A stored withdrawal hides INFO keys, which an upgrade must not have erased."""
    if keys := cluster.get_status()["erasure"]["undecided_info_keys"]:
        cluster.run_command("withdraw", "--yes", "--keep-info", ",".join(keys))
