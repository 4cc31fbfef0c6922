# Lead: `check_disjoint_regions` compares only site group spans

Confirmed on real processes, and fixed as [D17](D17-commit-accepts-nested-part.md).
