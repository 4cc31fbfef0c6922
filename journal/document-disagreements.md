# Where two documents of 0.3.0 disagreed

A model compared each pair with the present manual and code. The stronger statement was to win, unless it is impossible or a recorded decision is against it.

## The stronger statement now holds

| Subject | By |
|---|---|
| A withdrawal fails no later query with `--min-gq` | H122 |
| Regions select what overlaps them, also with `--variants` | The fixes of variant lists |
| An erasure needs no operator with 3 machines down | S78. With more, it does |
| A recovery restores `admin accept-damage` | [D106](bugs/D106-recovery-forgets-accepted-damage.md) |

## The stronger statement does not hold yet

| Subject | Open bug |
|---|---|
| A recovery restores every acknowledged change, but not a pause of maintenance | [D107](bugs/D107-recovery-forgets-pause.md), which is fixed |

## The summary was too short, and now has the exception

| Subject | Why the exception stays |
|---|---|
| `--info` of a hidden key fails after a withdrawal | The value describes the withdrawn sample |
| A machine that was drained while down does not hold back `has_erased_cells` | A destroyed machine never returns, so no erasure could complete |
| A merge of histories renames a freeze | Two freezes have one name, and both were acknowledged |
| `--position-fields` batches do not survive two racks | The user has given up the second copy of the other fields |
| Some inventories, options and certificates are refused after an upgrade | Each is in the upgrade steps |
| A batch that is restored later comes last | The order is that of the commits, and the command says so |
| A backup is 46% of the stored bytes | A ratio, which depends on the stripes' width and the layouts |
| An ingester may run `admin list-damage` | It changes nothing, and shows why an ingest is refused |
| A node that is cut off serves a revoked user until its lease ends | No message reaches it |
| A whole batch keeps its delivered AC, AN and AF | Its records are returned as ingested |
| The variant records of an `--unlisted missing` batch derive nothing, whatever a query says | Such a batch tested only the alleles that it lists |
| `calls --max-af` needs a declaration only without blocks | The reference was stricter than the code |
| `score` has no `--variants`, and has `--shard` | The weights are its list |
| `--layout position` reads depths from the other layout | Otherwise cells would depend on the layout |
| A PGEN's index grows with the rows; the limits of threads and of an ingest's memory | The format's index precedes the records. The others are defaults |
| An ingest that fails may have committed | The acknowledgment can be lost. No query sees a part |
| A missing cell has its row's ploidy | BCF has one width for a row's GT |
