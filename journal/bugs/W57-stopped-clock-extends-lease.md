# W57: voters whose clocks stopped during a pause served a replaced catalog

**Found by** a model that tested the core.

**Symptom.** 4 voters were suspended through a recovery and a withdrawal. When they resumed, `samples` listed the withdrawn sample.

**Cause.** A read trusted the nodes' fences for 3 s of the monotonic clock, which stands still in a suspend.

**Fix.** Each round of reads also asks one node of up to 12 machines for its fence, and waits for the first 4. All but 3
machines have the fence, so that needs no clock. The timed probe stays, because it waits for more machines, and so usually
notices a recovery that was forced without 4 of them.

**Options.** `CLOCK_BOOTTIME` costs nothing, but a hypervisor's pause can stop it too.

**The access leases** had the same mistake: after a suspend of 2 minutes, a node that reached no coordinator served users by its
former list (`test_stopped_clock_extends_no_access_lease`). A lease now ends when the wall clock has gained over 1 s on the
monotonic one, which a suspend causes at once, and a hypervisor's pause when the guest's time is set. So a forward step of the clock
costs one fetch of the list. While no clock shows the pause, a node that is also cut off cannot tell it from no pause, and serves
for the rest of its 60 s. Only a coordinator call for each read would close that, and scans would then end with every catalog outage.

That remainder is the stated limit of 60 s for a partitioned node. A model paused a node for 70 s with both of its clocks stopped, and
killed every coordinator. The node then accepted a user's requests for 60.0 s (one run), as without a pause. It serves nothing while
paused, so a pause moves those seconds and adds none.

**Test.** The regression tests below.

**Cost.** One more round trip per round of reads, which concurrent requests share. With fewer than 4 machines' nodes, reads now
fail at once and not after 3 s. The median of 200 one-site `view` commands on a local cluster of 7 machines, in alternating
runs at a load average of about 100 on 32 cores, was 50.4, 62.1 and 57.5 ms before, and 63.7, 57.8 and 55.3 ms after. So the
noise hid the cost. It was not measured with busy nodes.

**Regression tests.**

- `tests/fault/test_clock_faults.py::test_stopped_clock_extends_no_access_lease`
- `tests/fault/test_clock_faults.py::test_stopped_clock_extends_no_epoch_lease`
