# L6: An interrupted Python call still sent its write

- **Found by** the model that tested the part `clients`.
- **How it showed.** Seconds after `KeyboardInterrupt`, `withdraw` erased its batch and `import_genes` replaced the annotation.
- **Cause.** `call_blocking` left its function running, and no coordinator call took a stop token. `abort_ingest`,
  `commit_ingest`, `create_freeze` and the commit of `ingest` had the same fault.
- **Fix.** Every Python call runs inside a `CoordinatorCallScope`. After a stop, the thread's pending coordinator calls are
  cancelled, and later ones fail before they are sent. The interrupt is raised only once the stop is requested. The abort that
  frees a cancelled ingest's names has its own scope, so it is still sent.
- **Options.** A stop token parameter on each function between the binding and the session would have to be remembered for
  every new call, which is how the bug arose.
- **Tests.** The regression test below, and `test_interrupted_writes_are_not_sent_when_the_servers_return`.
- **Limit.** A request that a connection had accepted before the interrupt may still take effect.

**Regression tests.**

- `tests/python/test_process_events.py::test_interrupted_call_has_no_later_effect`
