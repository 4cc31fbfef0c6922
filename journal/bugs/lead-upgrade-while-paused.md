# Lead: the upgrade's `wait` while maintenance is paused

No bug. A model drained 2 of 9 machines of 727122b, paused maintenance, and upgraded. The commit record had 5 copies on undrained machines.

| Store | `wait --timeout=15` during the pause | Copies |
|---|---|---|
| No withdrawal | Exits with 0 | 7 |
| An erased sample, which the upgrade erases again | Exits with 1: "maintenance is paused", `unerased_stripe_count=2` | 7 |

After `admin resume-maintenance`, `wait` exits with 0 in both. A pause survives restarts, and `wait` returns only when no erasure is due, as documented.
