"""The wheel that `make python` builds, on a host without the build's packages."""

import re
import sys
from pathlib import Path

import pytest

from harness import REPOSITORY_DIRECTORY, Cohort, run_program

WHEEL_DIRECTORY = REPOSITORY_DIRECTORY / "build" / "wheel"
SYSTEM_DIRECTORY = next(Path("/usr/lib").glob("*-linux-gnu"))
# Every manylinux host has these.
HOST_LIBRARIES = {"libgcc_s", "libstdc++", "libz"}
# The Debian packages of some of the other libraries.
PACKAGES = {
    "libcrypto": "libssl3",
    "libfmt": "libfmt9",
    "libhts": "libhts3",
    "libisal": "libisal2",
    "libprotobuf": "libprotobuf32",
}
SCRIPT = """
import sys
import numpy

def list_libraries():
    return {line.split()[-1] for line in open("/proc/self/maps") if ".so" in line}

sys.path.insert(0, sys.argv[1])
earlier_libraries = list_libraries()
import fidelis

client = fidelis.connect()
client.ingest("batch", sys.argv[2])
print(sum(block["call_DP"].clip(0).sum() for block in client.scan()))
print(*(list_libraries() - earlier_libraries))
"""

pytestmark = pytest.mark.skipif(not WHEEL_DIRECTORY.exists(), reason="needs `make python`")


def get_library_name(path):
    return re.split("[-.]", Path(path).name)[0]


def make_hiding_command(library_names):
    """Returns a command prefix under which these system libraries are empty, if the host allows."""
    command = ["unshare", "--map-root-user", "--mount"]
    if run_program(*command, "true", check=False).returncode != 0:
        return []
    paths = {
        path.resolve() for name in library_names for path in SYSTEM_DIRECTORY.glob(f"{name}.so*")
    }
    mounts = "".join(f"mount --bind /dev/null {path} && " for path in paths)
    return [*command, "sh", "-c", mounts + 'exec "$@"', "sh"]


def test_wheel_ingests_and_scans_with_only_its_own_libraries(cluster, tmp_path):
    (wheel,) = WHEEL_DIRECTORY.glob("*manylinux*.whl")
    site = tmp_path / "site"
    run_program(sys.executable, "-m", "pip", "install", "--no-deps", "--target", site, wheel)
    bundled_names = set(map(get_library_name, (site / "fidelis.libs").iterdir()))
    assert bundled_names >= PACKAGES.keys()
    for package in [*PACKAGES.values(), "libhwy-dev", "nanobind"]:
        assert any((site / "fidelis/licenses" / package).iterdir())

    path = Cohort(samples_per_batch=20, site_count=200).write_batch(tmp_path, index=False)
    command = [*make_hiding_command(bundled_names), sys.executable, "-c", SCRIPT, site, path]
    total, libraries = run_program(*command, env=cluster.environment).stdout.splitlines()

    depths = run_program("bcftools", "query", "-f", "[%DP\n]", path).stdout.split()
    assert int(total) == sum(int(depth) for depth in depths if depth != ".") > 0
    host_libraries = [name for name in libraries.split() if not name.startswith(str(site))]
    assert {
        get_library_name(name) for name in host_libraries if "cpython" not in name
    } <= HOST_LIBRARIES
    assert f"{site}/fidelis.libs/" in libraries
