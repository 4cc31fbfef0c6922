"""A child that is forked during another thread's import would wait for that module forever."""

import os
import threading

# Held around each import in a call. fork() waits for it.
IMPORT_LOCK = threading.RLock()
os.register_at_fork(
    before=IMPORT_LOCK.acquire,
    after_in_parent=IMPORT_LOCK.release,
    after_in_child=IMPORT_LOCK.release,
)
