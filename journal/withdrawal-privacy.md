# What a withdrawal must hide

## Problem

After a withdrawal and its erasure, `AC_Het + AC_Hom - AC` gave the withdrawn sample's genotype at
18,545 of 18,545 sites, because only AC, AN and AF were recomputed. Its `##SAMPLE` and `##PEDIGREE`
lines were still returned.

## Options

| Option | Result |
|---|---|
| Recompute more keys | Rejected: MLEAC, DP or a rank sum cannot be recomputed from the cells, and every caller adds its own |
| A list of keys that are known to leak | Rejected: an unknown key would leak by default |
| Erase all other keys at once | Rejected: one withdrawal would destroy the annotations of 20,000 other samples, and so would the upgrade of a store with earlier withdrawals |
| Hide at once, erase after a decision | Chosen |

A decision holds for the withdrawals before it. A key that lists de novo carriers, for example, can
be harmless for one sample and reveal the next.

## Where keys are hidden

| Option | Result |
|---|---|
| In each writer (VCF, BCF, arrays) | Rejected: three copies, the BCF writer copies stored bytes, and the C++ API returns the site columns themselves |
| The coordinator redacts the manifest, and the scan removes the keys from each decoded site page | Chosen: every consumer sees a batch that never had them. The page cache's key includes the removed keys, or a long-lived client would return cached ones |

## Names

The withdrawal of a batch deleted its manifest, and with it the names of the samples that had been
withdrawn from it. Replacing a mistaken batch would thus have restored a person who withdrew. The
batch's record now keeps 64-bit hashes of those names; 20,000 names of 64 characters would exceed
etcd's request limit.

`withdraw "[A,B]"` came from CLI11, which reads brackets around one argument as a list.
