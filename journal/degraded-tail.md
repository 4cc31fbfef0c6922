# Small queries in the first seconds after a failure

## Problem

With 3 of 48 one-core servers down during an ingest, lookups and exon lists had a worse p99 than in 0.1.0
([cost-model.md](cost-model.md)). The slowest waited for a voter.
