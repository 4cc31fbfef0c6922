# Failed allocations on library threads

## Problem

The pool's tasks and the control threads turned `std::bad_alloc` into `kOutOfMemory`, but an I/O thread caught it
only while it read or wrote frames. Anywhere else it called `std::terminate`, which the CLI handles and a Python
interpreter does not.

## Options

| Option | Result |
|---|---|
| A terminate handler in the module | Rejected: it can only choose how the interpreter dies |
| A `catch` in each handler of a connection | Rejected: about 10 places, and each leaves another half-finished state |
| One `catch` around the loop, which fails all connections of that thread | Chosen. A connection holds nothing that a new one cannot rebuild, and the executor already fails over |

A call must still get its callback. `start_call` therefore takes the callback only once the call is pending, and a
callback that throws runs again with `kOutOfMemory`. That second run is why servers do not enable the recovery: their
callbacks count replies for quorums, and a restart is the safer answer there. Cancelling a call no longer throws,
since destructors do it.

## How it was checked

A preloaded `operator new` failed allocation N of the non-main threads, for a new client each time. `test_memory.py`
does this for every N on the I/O threads. A wider sweep over all threads tried about 3,000 values of N for `read`,
`scan`, `count` and `calls`. No answer was wrong. It found:

| Finding | Count | State |
|---|---|---|
| `register_connection` deadlocked, because a `shared_ptr` that fails to allocate runs its deleter under the lock | 2 | Fixed |
| `TaskExecutor` aborted while it copied its final error | 1 | Fixed |
| SIGSEGV in protobuf 3.21, which sets a `oneof`'s case before it allocates the member | 4 | Fixed: `TileTask`'s operators are plain fields, and a node refuses a task with two |
| A worker of the control pool failed to start another, and a queued control task waited for it | 1 | Fixed: in a pool without a thread limit, the submitter starts the thread before it queues the task |

The last two need an allocation of tens of bytes or a thread start to fail, after the checks that make large
allocations fail first.

After the fixes, about 6,500 values of N on the worker threads, over `read`, `count`, `calls` and two interleaved scans, gave no
crash, hang or wrong answer. Above N = 1,400 or so only every second value was tried. `test_memory.py` tries every seventh.

## Descriptors

`test_clients_share_the_descriptors_of_their_process[128]` failed in 3 of 4 runs on a loaded machine with "epoll: Too
many open files". A loop opened its reactor at its first call, when other clients could hold every descriptor. The
first loop now opens it with the client, and a later loop that cannot is left out.

The program's own `open()` then still failed under load, because idle connections close on their clients' threads, which
lagged behind the new sockets. A socket in the last sixteenth of the limit now waits for them, for up to 500 ms.
The test's script then passed 79 of 79 runs at a load average above 100; before, it had failed at least 17 times in 45 s.
