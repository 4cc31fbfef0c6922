"""A client that adds a user, revokes it and adds the name again, and scans with each key."""

import itertools
import random
from collections.abc import Iterator

from history.client import RecordingClient


def cycle_users(client: RecordingClient, generator: random.Random) -> Iterator[bool]:
    """Yields after each change whether it succeeded.

    A command that failed may still take effect at any later time, so its name is not added again.
    """
    revoked_credentials: list[str] = []

    def scan_as_user(credential: str) -> None:
        region = client.history.matrix.choose_region(generator, max_site_count=5)
        client.scan_cells(region=region, credential=credential)

    for user_index in itertools.count():
        for key_index in itertools.count():
            credential = f"reader{client.history.matrix.seed}-{user_index}/{key_index}"
            if not client.add_user(credential).succeeded:
                yield False
                break
            scan_as_user(credential)
            yield True
            # A delayed copy of the previous revocation has had time to arrive.
            scan_as_user(credential)
            has_failed = False
            while not client.revoke_user(credential).succeeded:
                has_failed = True
                yield False
            revoked_credentials.append(credential)
            scan_as_user(credential)
            yield True
            scan_as_user(generator.choice(revoked_credentials))
            if has_failed:
                break
