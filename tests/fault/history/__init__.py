"""Records what clients send and receive, and checks the record against the promises.

It needs only the standard library, the `fidelis` program and a client.toml, so it runs against any
cluster: see `python -m history --help`.
"""
