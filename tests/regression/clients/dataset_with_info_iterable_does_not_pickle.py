"""API6: a pickled dataset works in workers, and "a list of names is any iterable".

open_dataset() keeps the caller's `info` object in the graph, so a dataset that was opened with
dictionary keys or a generator cannot be sent to a worker. The control passes a list.
"""

import pickle

from common import define_key, run_reproducer, write_vcf

import fidelis


def check_promise(cluster, directory, is_control):
    keys = [define_key("INFO", "DP", 1, "Integer")]
    records = ["chr1 100 . A G . . DP=5 GT 0/1"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["S1"], records, keys))
    names = {"DP": "depth"}.keys()
    client = fidelis.connect(cluster.config_path, thread_count=2)
    dataset = client.open_dataset(info=list(names) if is_control else names)
    try:
        values = pickle.loads(pickle.dumps(dataset))["variant_DP"].values.tolist()
    except TypeError as error:
        return True, f"pickling the dataset raised {error!r}"
    return values != [5], f"the pickled dataset has variant_DP={values}"


if __name__ == "__main__":
    run_reproducer(check_promise)
