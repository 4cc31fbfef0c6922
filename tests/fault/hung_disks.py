"""Disks that stop completing operations while their servers keep answering."""

import contextlib

ALL_OPERATIONS = ("hung_read", "hung_write", "hung_fsync")


@contextlib.contextmanager
def hang_disks(faults, machines, fault_names=ALL_OPERATIONS):
    """Yields a function that returns whether an operation has blocked on each of `machines`."""
    controls = [
        [getattr(faults.shims[machine].control, name) for name in fault_names]
        for machine in machines
    ]
    all_controls = [control for machine_controls in controls for control in machine_controls]
    for control in all_controls:
        control.hit_count, control.value = 0, 1
    try:
        yield lambda: all(any(control.hit_count for control in items) for items in controls)
    finally:
        for control in all_controls:
            control.value = 0
