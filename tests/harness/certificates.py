"""Reads and signs a local cluster's certificates with the openssl program."""

import datetime
import secrets
from pathlib import Path

from harness.cluster import Cluster
from harness.commands import run_program


def read_serial_number(certificate_path: Path) -> str:
    output: str = run_program(
        "openssl", "x509", "-noout", "-serial", "-in", certificate_path
    ).stdout
    return output.strip().removeprefix("serial=")


def get_validity_options(day_count: int) -> list[str]:
    """OpenSSL 3.5 refuses a negative -days, and 3.0 has no options for the dates."""
    if day_count >= 0 or "-not_after" not in run_program("openssl", "x509", "-help").stderr:
        return [f"-days={day_count}"]
    end_time = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=day_count)
    start_time = end_time - datetime.timedelta(days=1)
    return [f"-not_before={start_time:%Y%m%d%H%M%SZ}", f"-not_after={end_time:%Y%m%d%H%M%SZ}"]


def sign_again(cluster: Cluster, certificate_path: Path, authority: str, day_count: int) -> None:
    """Replaces a certificate by one of `authority` that expires in `day_count` days."""
    directory = cluster.directory / "ca" / authority
    temporary_path = certificate_path.with_suffix(".tmp")
    request = run_program(
        *("openssl", "x509", "-x509toreq", "-copy_extensions=copy", "-in", certificate_path),
        *("-key", certificate_path.with_suffix(".key")),
    ).stdout
    run_program(
        *("openssl", "x509", "-req", "-copy_extensions=copy", "-out", temporary_path),
        *("-CA", directory / "ca.crt", "-CAkey", directory / "ca.key"),
        *("-set_serial", secrets.randbits(63), *get_validity_options(day_count)),
        input=request,
    )
    temporary_path.replace(certificate_path)


def set_certificate_validity(cluster: Cluster, machine: str, day_count: int) -> None:
    for name, authority in (("server", "cluster"), ("etcd", "etcd")):
        path = cluster.directory / "config" / machine / f"{name}.crt"
        if path.exists():
            sign_again(cluster, path, authority, day_count)


def expire_certificates(cluster: Cluster, machine: str) -> None:
    """Makes the certificates of `machine` expire yesterday.

    Its processes use them for their next connections. Restart them to end the open ones too.
    """
    set_certificate_validity(cluster, machine, -1)


def renew_certificates(cluster: Cluster, machine: str) -> None:
    """Undoes expire_certificates(), and needs no restart."""
    set_certificate_validity(cluster, machine, 730)


def sign_new_key(credentials: Path, subject: str, authority: Path) -> Path:
    """Writes and returns `credentials`. Both paths are without their .crt or .key suffix."""
    certificate = run_program(
        *("openssl", "req", "-x509", "-config=/dev/null", "-noenc", "-subj", subject),
        *("-newkey=ec", "-pkeyopt=ec_paramgen_curve:P-256", "-keyout", f"{credentials}.key"),
        *("-CA", f"{authority}.crt", "-CAkey", f"{authority}.key"),
        "-addext=authorityKeyIdentifier=keyid,issuer",
    ).stdout
    Path(f"{credentials}.crt").write_text(certificate + Path(f"{authority}.crt").read_text())
    return credentials
