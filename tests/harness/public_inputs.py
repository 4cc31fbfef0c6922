"""The public files under ../shared/inputs."""

from pathlib import Path

from harness.cluster import Cluster
from harness.commands import run_program
from harness.ingest_checks import assert_refused


def ingest_public_file(cluster: Cluster, name: str, path: Path) -> None:
    """One file ends with a number and no newline. It gets the repair that its refusal names."""
    if path.name == "glow_joint_2535s_chr20.vcf.gz":
        assert_refused(cluster, path, "has no newline", "echo | bgzip >> FILE")
        content = path.read_bytes() + run_program("bgzip", input=b"\n", text=False).stdout
        path = cluster.directory / path.name
        path.write_bytes(content)
    cluster.ingest_batch(name, path)
