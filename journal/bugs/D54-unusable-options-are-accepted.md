# D54: `cluster up` accepted port 0, no coordinators, or a directory as a program

Status: fixed.

- **Found by** a model that read the code; another model ran each case.
- **Symptom.** These options reached all configuration files. With `coordinators=["127.0.0.1:0"]` or a directory as `etcd.program`,
  the command failed only after its timeout, without naming the option. With `coordinators=[]` or a directory as `tls.ca_file`, no server started.
- **Cause.** Port 0 is valid for a listener, so the address parser accepts it. `access()` succeeds for a directory.
- **Fix.** `option_check.cc` refuses each case before any file changes. The search for etcd on `$PATH` skips directories.
- **Test.** Six cases of `test_bad_option_does_not_reach_a_running_cluster`, and `test_directory_on_the_search_path_is_not_taken_for_etcd`.
- **Cost.** None.
