# M45: one user's incomplete requests take any amount of a server's memory

Status: open.

- **Found by** a model, from the limits that [S5](S5-oversized-request.md) and [M13](M13-unsent-responses.md) state.
- **Symptom.** 24 connections of one reader each sent 48 MiB of a request, without its last byte. The coordinator grew from 34 to 1,233 MiB; one run. It takes a modified client with a
  valid key, which `user revoke` ends.
- **Cause.** A frame is charged to a shared budget only once it is complete. Until then only each connection is bounded.
- **Options.** None was built. A budget per user would have to be charged at a frame's header. Closing the connection beyond it would fail a user's many parallel ingests on a slow link, so
  it must pause the reading, and also end the frames of paused clients.
- **Test.** `test_incomplete_requests_of_one_user_are_bounded`, which is expected to fail.
