# Lead: after an overload, a node holds some reads for minutes

Reproduced by chance, and not fixed. It has no test of its own, since no trigger is known that repeats.

- **Found by** a model that repeated `test_overloaded_servers_fail_no_scan[default]` for H160, several at once beside CI, with 4 cores for each.
- **Symptom.** In 2 of 16 such runs, one before H160's fix and one after it, 6 of the 80 queries went on waiting after the busy loops had ended. In the first, they had not finished 300 s later,
  and the test failed. In the second, they finished when a debugger stopped one node for a moment. Three further runs were ended by the kernel for lack of memory, and are not counted.
- **Evidence.** One waiting client received data from only that node, probably keepalives. The node's threads were idle. Its decoder was in `FetchContext::run_events()` with a deadline,
  so it had a timed read that did not end. Its state was not captured.
- **Next step.** Take a core of that node while clients wait, and read `Decoder::decodes_`, the parity budget and `RangeFetcher::unsent_calls_`. Whether 0.3.0 has it was not tried.
