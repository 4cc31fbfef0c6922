# 1,000 servers and 1,000 users with a rack down

## What one machine showed

- An idle 32-core machine ran 1,000 nodes at 1 query/s with 10 cores, while the emulated disks were 10% busy. Half of their
  capacity therefore needs all the cores or more, and a run of 30 s has 33 queries, so 33 of its 1,000 users, and no p99.
- Those runs of the `rack` case killed every 25th name in lexical order. From 100 machines on that is not a rack: it was 40
  machines of many racks. No query failed, but the figures are not those of a rack. The case now sorts by number.
- `combined` with 30 processes, beside builds and other clusters, reached the kernel's 32,768 thread IDs 35 s into the load, and clients
  aborted. The nodes alone had about 22,000 threads.

## The questions for separate machines

1. What is the p99 of at least 300 queries in a pool, when all 1,000 users query and the disks bind, not the cores?
2. Does a burst of 2,000 jobs disturb users on other processes and hosts, while a rack is destroyed and a disk is slow?
3. Does a partition of a rack, which is silent where a kill resets connections, fail a scan or an ingest?
4. After a power cut that drops unsynced writes, how soon does the store answer without one rack, and is every acknowledged batch whole?

The smallest cluster for these has one host per rack: 25 hosts with 40 servers each. A server has about 45 MB, and each host
up to 40,000 connections and a coordinator, so a host gets 4 cores and 16 GiB. 6 hosts of 8 cores run the ingests and the clients.
