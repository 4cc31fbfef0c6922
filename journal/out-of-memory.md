# Failed allocations and results larger than memory

A `std::bad_alloc` on a worker thread aborted the Python interpreter. Without `ulimit -v` Linux
seldom fails an allocation, and kills the process later, so catching is not enough.

- `read` and `count` compare their result with the available memory after each 16 MiB. From 256 MiB on
  they also extrapolate from the scan's progress, and refuse at 8 times the memory. An estimate from
  the plan alone was rejected: it cannot know vector widths, or how many rows a filter keeps.
- Each thread of a scan turns the exception into an error whose message needs no allocation.

Three Python queries under 41 values of `ulimit -v` each, and `view` under several, found what the
catches missed:

| Finding | Runs | Change |
|---|---|---|
| glibc aborts when it cannot allocate thread-local storage | 8 of 123 | Threads and large buffers leave 32 MiB of address space: 4 of 123. Workers then also allocate their exception state when they start: 0 of the 42 runs with the least memory |
| Debian's mimalloc aborts in `operator new`; `std::set_new_handler` had no effect | 3 of 4 | The program defines its own `operator new`: 13 of 17 then end with a message |
| An allocation fails in `ClientConnection::start_call` on an I/O thread | 4 of 17 aborted; two traces show this cause | Resuming the thread would lose the call's callback, and the scan would hang. The CLI's terminate handler prints a message and exits with 1. Python has no such handler |

`test_address_space_limit.py` runs `view` under 40 limits. Before that handler, 13 runs ended without the
message. It then found two more faults, one run each: an `RpcClient` kept a peer whose thread had not
started, and `RangeFetcher` cancelled a call that it had failed to send.
