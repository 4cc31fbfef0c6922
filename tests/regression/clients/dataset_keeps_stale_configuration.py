"""API4, OPS5: a new client's dataset works wherever its read() does.

The connection of a dataset's chunks is cached for the life of the process, by the path of
client.toml. After that file is replaced and its former coordinators are gone, a new client reads,
but every new dataset fails, also after close(). Here the cluster is set up again in the same
directory; replacing all coordinator hosts changes the file likewise.
The control opens no dataset before the change.
"""

import shutil
import tomllib

from common import TriggerError, run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    path = write_vcf(directory / "a.vcf", ["S1"], ["chr1 100 . A G . . . GT 0/1"])
    cluster.ingest_batch("a", path)
    if not is_control:
        with fidelis.connect(cluster.config_path, thread_count=2) as client:
            client.open_dataset().compute()
    former_addresses = tomllib.loads(cluster.config_path.read_text())["coordinators"]
    cluster.stop_cluster()
    shutil.rmtree(cluster.directory)
    cluster.start_cluster()
    addresses = tomllib.loads(cluster.config_path.read_text())["coordinators"]
    if set(addresses) & set(former_addresses):
        raise TriggerError("the new cluster has a former coordinator address")
    cluster.ingest_batch("a", path)
    client = fidelis.connect(cluster.config_path, thread_count=2)
    assert client.read()["call_genotype"].tolist() == [[[0, 1]]]
    try:
        client.open_dataset()["call_genotype"].compute()
    except fidelis.FidelisError as error:
        return True, f"read() succeeds, but the same client's dataset raises {error!r}"
    return False, "the new dataset is readable"


if __name__ == "__main__":
    run_reproducer(check_promise)
