"""Computes the margins from the names of the chunk files, without the code of placement."""

import contextlib
import itertools
import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from harness.chunk_files import list_chunks

PARITY_SLOT_COUNT = 3
SECOND_FORMAT_FLAG = 1 << 31


def compute_version_margin(chunks, version, domains):
    """Returns the losses of `domains` that `version` of one stripe survives."""
    holders = {chunk.slot_index: defaultdict(set) for chunk in chunks}
    for chunk in chunks:
        if (cell_version := chunk.version & ~SECOND_FORMAT_FLAG) <= version:
            holders[chunk.slot_index][cell_version].add(domains[chunk.machine])
    slots = [versions[max(versions)] if versions else set() for versions in holders.values()]
    # An erasure rewrites all parity.
    slots[-PARITY_SLOT_COUNT:] = [
        versions[version] for versions in list(holders.values())[-PARITY_SLOT_COUNT:]
    ]
    lost_slots = itertools.combinations(slots, PARITY_SLOT_COUNT + 1)
    return min(len(set().union(*slot_holders)) for slot_holders in lost_slots) - 1


def compute_file_margin(chunks, domains):
    """Returns the margin of the weakest stripe in its strongest version.

    `domains` maps each machine to itself or to its rack.
    """
    stripes = defaultdict(list)
    for chunk in sorted(chunks, key=lambda chunk: chunk.slot_index):
        stripes[chunk.stripe].append(chunk)
    return min(
        max(
            compute_version_margin(stripe_chunks, version, domains)
            for version in {chunk.version for chunk in stripe_chunks if not chunk.is_secondary}
        )
        for stripe_chunks in stripes.values()
    )


def compute_file_margins(cluster, chunks):
    """Returns the machine margin, and the rack margin under the present labels."""
    machines = {machine: machine for machine in cluster.get_machine_names()}
    racks = {name: rack for rack, names in cluster.get_racks().items() for name in names}
    return compute_file_margin(chunks, machines), compute_file_margin(chunks, machines | racks)


def list_margin_chunks(cluster):
    return frozenset(chunk for chunk in list_chunks(cluster) if not chunk.is_sparse)


@contextlib.contextmanager
def check_file_margins(cluster, machine_margin, rack_margin):
    """Samples the files during the block, and asserts that no sample has a lower margin."""
    is_finished = threading.Event()

    def collect_samples():
        samples = set()
        previous_chunks = None
        while True:
            is_last_sample = is_finished.is_set()
            # A listing is not atomic, but two equal ones show the files of one moment.
            if (chunks := list_margin_chunks(cluster)) == previous_chunks:
                samples.add(chunks)
                if is_last_sample:
                    return samples
                is_finished.wait(0.005)
            previous_chunks = chunks

    with ThreadPoolExecutor(1) as executor:
        samples = executor.submit(collect_samples)
        try:
            yield
        finally:
            is_finished.set()
    for chunks in samples.result():
        margins = compute_file_margins(cluster, chunks)
        assert margins[0] >= machine_margin and margins[1] >= rack_margin, margins
