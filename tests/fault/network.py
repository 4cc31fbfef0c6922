"""Partitions between the machines of a cluster that runs in a network namespace of its own."""

import contextlib
import ctypes
import json
import os
from collections.abc import Collection, Iterator

from harness import run_program

CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)


@contextlib.contextmanager
def enter_private_network() -> Iterator[bool]:
    """Moves this thread, and what it starts, to a new namespace. Yields False without the right."""
    with open("/proc/thread-self/ns/net") as original_namespace:
        if LIBC.unshare(CLONE_NEWNET) != 0:
            yield False
            return
        try:
            run_program("ip", "link", "set", "lo", "up")
            yield True
        finally:
            if LIBC.setns(original_namespace.fileno(), CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def format_set(values: Collection[int]) -> str:
    return "{ " + ", ".join(map(str, sorted(values))) + " }"


class PacketFilter:
    """Knows the sender of a connection by its group and the receiver by its port.

    Create it only inside enter_private_network(), and before any process starts.
    """

    def __init__(self, group_ids: Collection[int]) -> None:
        marks = "".join(
            f"meta skgid {group_id} ct state new ct mark set {group_id};" for group_id in group_ids
        )
        self.run_script(
            "table inet faults {"
            f" chain output {{ type filter hook output priority 0; {marks} }};"
            " chain input { type filter hook input priority 0; }; }"
        )

    @staticmethod
    def run_script(script: str) -> None:
        run_program("nft", "-f", "-", input=script + "\n")

    def drop_packets(
        self, direction: str, group_ids: Collection[int], ports: Collection[int]
    ) -> None:
        """Affects connections from `group_ids` to `ports`; `direction` is "original" or "reply"."""
        port_field = "dport" if direction == "original" else "sport"
        self.run_script(
            f"add rule inet faults input ct direction {direction} ct mark {format_set(group_ids)}"
            f" tcp {port_field} {format_set(ports)} counter drop"
        )

    def count_drops_by_rule(self) -> list[int]:
        """Returns the number of packets that each call of drop_packets() has dropped."""
        result = run_program("nft", "--json", "list", "chain", "inet", "faults", "input")
        rules = (item["rule"] for item in json.loads(result.stdout)["nftables"] if "rule" in item)
        return [rule["expr"][-2]["counter"]["packets"] for rule in rules]

    def remove_rules(self) -> int:
        """Heals the network, and returns the number of packets dropped since the last call."""
        dropped_packet_count = sum(self.count_drops_by_rule())
        self.run_script("flush chain inet faults input")
        return dropped_packet_count
