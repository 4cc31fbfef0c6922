# A lazy dataset on Dask

## Problem

Dask needs every array's shape and each chunk's row count before it reads a cell. The store knows neither: the rows
are the merge of the batches' sites, and the widest vector is a property of the records. Workers run later, in other
processes, and must all see one snapshot (P2).

## Finding the rows

| Option | Result |
|---|---|
| Shards as chunks | Rejected: they need a freeze, and their row counts are estimates. xarray refuses unknown chunk sizes |
| Site group counts from the manifests | Exact for one whole batch only |
| One site-only scan when the dataset is opened | Chosen. It is exact for every row form and filter, and gives chunks of equal size, which `to_zarr` needs |

A chunk's query is the dataset's regions, cut to its first and last row. The worker drops the rows that start earlier,
and those at the first position that belong to the previous chunk. A row can start in a gap and overlap only the next
region, so the cut reaches to the first selected position from the last row on.

The scan is the cost of opening: it is as long as a `fields=[]` query, on one client.

## Finding the widths

Reading all cells once would defeat the purpose. Asking for a ploidy and an allele limit, as sgkit's converter did,
fails late. The site columns already hold each record's FORMAT shapes, so those give the widths, and remapped fields
follow from the allele count. Only vectors of strings need their cells, since their stored length is in bytes. Chunks
pass the widths to `read_arrays`, which allocates them at once, so Python neither pads nor casts.

The stored shapes still cover a withdrawn sample. The ploidy is therefore at least 2 and Number=G follows from it, so that
a region whose remaining samples are haploid does not show the withdrawn one's sex. A width beyond that may still be
a withdrawn sample's.

Chunks hold all selected samples. A query of fewer samples omits the batches without any of them, and so has other rows.

## Pinning

| Option | Result |
|---|---|
| Pickle the plan | Rejected: its locations age, and its grants are bound to a key and expire |
| Create a freeze | Rejected: readers cannot, and nothing would delete it |
| The batch names, and a digest of the attempt IDs and sample indexes | Chosen. Each chunk plans afresh and compares |

After a withdrawal a chunk fails. Returning missing cells was rejected, because `max_af`, `non_reference` and AC would
then mix two cohorts in one result. The digest also notices a withdrawn batch whose name is used again.

## Cost

Client CPU time for GT of 59,200 rows and 4,000 samples in 2 batches, in 3 runs of an `-O1` build on a loaded machine:

| Step | Core-seconds |
|---|---|
| `open_dataset()` | 0.04 each |
| Computing its 8 chunks | 1.13 to 1.43 |
| `read()` | 1.29 to 4.68 |

## Wrong guess

Numba's disk cache was to shorten the sgkit test. Workers that loaded the cached kernels died with SIGSEGV, so the test
has its three processes compile at the same time.
