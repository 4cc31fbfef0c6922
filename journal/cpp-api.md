# The source layout, the installed API and the wheel

## Enforcing the dependencies

Every library had `src/` on its include path, and every program linked all libraries, so the declared edges bound
nothing.

| Option | Result |
|---|---|
| A script that reads the includes | Rejected: a second parser, and the file would still compile |
| A module map with `-fmodules-decluse` | It checks direct edges and has the best message. With `umbrella` directories it needs the internal flag `-fno-cxx-modules`; with listed headers, each new header recompiles everything. It also refuses a precompiled header built without it |
| One include directory per library, with a symbolic link to its sources | Chosen. CMake's usage requirements do the rest, and the paths are relative to the build directory, so ccache still hits between checkouts |

Edges are transitive, and diagnostics name headers by their link. `catalog` and `maintenance` used `formats` only for
`HeaderLine`, which moved to `model`. Unit tests and benchmarks still link every library, since several test more than one.

## The API

The released manual names `Session`, `ScanClient`, `RowBlock` and others in `fidelis`, as the library does.

| Option | Result |
|---|---|
| Install the internal headers | Rejected: protobuf, fmt and Asio, and every change of a block breaks programs |
| An inline namespace | Rejected: the adapter could not name the internal types, since qualified lookup finds both |
| `fidelis::api`, and a using-directive that only the umbrella header has | Chosen |

The adapter moves the row pointers and site indexes, shares the site columns, and copies 8 bytes of shape per site and
field. Nothing is done per cell. `Result` and `ScanStats` are the library's own types.

Static archives would need every dependency's development package, so the library is shared, and exports only the API.
Debian's archives of htslib, protobuf, zstd and bzip2 are not position-independent. A generator expression on the
consumer's type therefore gives programs the archives and shared objects the shared libraries, in one build.

## The wheel

| Option | Result |
|---|---|
| Static linking | Impossible with those archives |
| Copies under their own names, as in the bundle | Rejected: the interpreter's `ssl` and the module would share whichever `libssl.so.3` loaded first |
| auditwheel, which renames the copies | Chosen: 12 libraries, 7.6 MB, `manylinux_2_35` |

## Cancellation

Work was stopped by polled `std::function<bool()>`, by atomic flags, by functions that calls return, by `cancel_*()`
methods and by destructors. The first two are now `std::stop_token`, which `CallGroup` and Python's interrupts use to
reach the others through `std::stop_callback`. A server call's token cannot see its deadline pass, so the connection's
keepalive timer requests the stop. `CancelFunction` stays in `rpc`, and `cancel_scan()` is in the released API. etcd's
watch still polls a predicate, which compares epochs.

Annotations for `-Wthread-safety` were not added: libstdc++'s mutex and locks have none, so 101 mutexes in 84 files
would need wrapper types first. [One mechanism for each job](one-mechanism.md) later added them, and removed `CancelFunction`.
