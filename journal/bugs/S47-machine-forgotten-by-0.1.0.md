# S47: the upgrade did not mention machines that a recovery of 0.1.0 had forgotten

Status: fixed.

- **Found by** a model that upgraded random histories.
- **Symptom.** A machine was down during a catalog recovery of 0.1.0, and stayed down through the upgrade. A later erasure was reported
  as complete, although that machine had chunks. It erases them when it returns.
- **Cause.** 0.1.0 dropped such a machine from the catalog, so no later version can list it as pending.
- **Fix.** The changelog's upgrade from 0.1.0 has a step for it. No code has changed, so there is no test.
