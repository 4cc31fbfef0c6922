"""A child that is forked during another thread's import would wait for that module forever."""

# These two hold a lock during fork(), and an import may need it. The handlers run in the reverse
# order of their registration, so theirs must be registered first.
import concurrent.futures.thread  # noqa: F401
import logging  # noqa: F401
import os
import threading

# Held around each import in a call. fork() waits for it.
IMPORT_LOCK = threading.RLock()
os.register_at_fork(
    before=IMPORT_LOCK.acquire,
    after_in_parent=IMPORT_LOCK.release,
    after_in_child=IMPORT_LOCK.release,
)
