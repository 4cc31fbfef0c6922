# H43: An iterator that was inherited through `fork` hung

- **Found by** the model that tested the part `disks`.
- **How it showed.** Started and unstarted `scan()` iterators and a `calls()` reader blocked in the child.
- **Cause.** `BlockStream` waited for a thread that the child lacks.
- **Fix.** It compares the process ID before it takes its lock, and raises an error that names `fork()`. That alone left the
  unstarted iterator hanging, whose stream the child creates, so the cursor has the same check.
- **Test.** The regression test below.
- **Cost.** None.

**Regression tests.**

- `tests/python/test_process_events.py::test_inherited_iterator_raises_after_fork`
