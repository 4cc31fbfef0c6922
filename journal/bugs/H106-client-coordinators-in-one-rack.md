# H106: After labelling, clients depended on the first rack

Status: fixed.

- **Found by** a model that labelled a running cluster whose inventory was in rack order. No release had it.
- **Symptom.** `rack_margin` was 2, and `check-stop` allowed the first rack. While it was paused, each `view` took 4.3 s. With a
  `client.toml` that named only its coordinators, `view` failed after 30 s.
- **Cause.** Clients listed the initial voters first, then the standbys in the inventory's order, and wait 1 s for each silent one after
  3 hedges. With 40 hosts per rack, all 28 former coordinators are in one rack. The labelling procedure did not mention the users' files.
- **Fix.** `client.toml` takes its coordinators from the racks in turn. `cluster configure` reports changed lists, and the procedure
  distributes them. For a file that keeps the former lists, each process sends its addresses beside its first request. If the live
  ones share a rack, it saves coordinators of other racks beside the file. They apply only while the file's lists are unchanged,
  because a [copy of a cluster](L18-copy-uses-original-cluster.md) has the same keys.
- **Limit.** A user who has run no command since the labelling, or cannot write that directory, still depends on the rack.
- **Options.** `check-stop` could examine its own configuration, but the administrator's is the one file that is regenerated. A cache of the
  voters would give every client state on disk.
- **Tests.** `test_labels_spread_the_coordinators_that_clients_call_first`, `test_user_file_with_one_racks_coordinators_survives_that_rack`.
- **Cost.** Without labels the lists are unchanged. With 7 of 13 machines paused, 5 alternating runs took 4.30 to 4.32 s before, and 0.03 to 0.12 s after.
