# W21: A refused part's header lines stay in the batch

**Found by** a model that tested part `ingest`. The corrected part got the refused file's Number or Type, or was
refused for its contig length.

**Cause.** One shared header both assigned the indexes and held the declarations. Indexes cannot be taken back once
later ones are in chunks, so nothing was.

**Fix.** The shared text now only grows by whole lines, and a name may have several. Its first line assigns the
index. Each writer lists its own lines as ranges in its `PartWriter`, which ends with its lease, or moves into the
finished part and so survives a recovery. A part is compared only with listed lines. The commit takes the
declarations from the finished parts' own headers. A contig or FORMAT key that only a failed writer declared keeps
its index in the manifest, without a name.

**Tests.** `test_failed_part_leaves_no_declarations`;
`test_failed_part_leaves_no_declaration`, with a fenced and a killed writer, and a part that allocates after it;
`test_ingests_of_an_earlier_version_are_repeated_and_finished`.

**Cost and limits.** A part makes one more request for each extension. A part that meets an undeclared key while
another part runs takes that part's Type, as documented, and its cells keep that Type if the other part then fails.
A batch with a finished part of 727122b keeps all of its lines. A client of 727122b cannot write parts.

**Options.** Removing a failed writer's lines works only while no other part has appended any. A copy of the header
for each writer would take up to 1,000 times its size in etcd.

**What failed.** The first fix looked up the shared index of an unsorted contig in the part's own header, which
could crash. A model that tested it found that (`test_unsorted_part_is_named_by_its_own_contig`).

**Regression tests.**

- `tests/cluster/test_input_files.py::test_failed_part_leaves_no_declarations`
