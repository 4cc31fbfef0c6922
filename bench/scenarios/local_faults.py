"""Chooses the machines that a benchmark fails."""

from harness import Cluster


def choose_victims(cluster: Cluster) -> list[str]:
    """Returns the 3 fullest machines with a catalog voter."""
    status = cluster.get_status()
    sizes = {machine["name"]: machine["nodes"][0]["stored_bytes"] for machine in status["machines"]}
    return sorted(status["voter_machines"], key=lambda machine: sizes[machine])[-3:]
