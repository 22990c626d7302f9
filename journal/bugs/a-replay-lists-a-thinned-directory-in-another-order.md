# A replay lists a directory in another order, if the job had removed only some of its names

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-lists-a-thinned-directory-in-another-order`
- Rank: 3 (model-labelled)
- Found by: a fixer (a model), who mended [the emptied directory](a-replay-lists-a-restored-directory-in-another-order.md)
- Promise: A fixed-size job that loses a node ends with the files of an undisturbed run.
- Shows: on a tmpfs, a job that pairs a listing from before the snapshot with a later one gets another sum, with status 0.
- Cause: that disk puts a name that comes back before all that stayed. ext4 orders by a hash, and so gives the old order.
- Fix: if the disk's order differs from the job's listing once the names are back, the rollback stores the old one. Keepers and the file server list by that. On ext4 nothing is stored.
- Cost: one look into each store for a listing's call. A rollback lists each directory that the job has both listed and changed, and syncs one record if its order differs.
- Left: a moved rank gets the disk's order in a directory of 16,384 names or more, since the file server keeps nothing between pages.

| Option | Verdict |
|---|---|
| Rename every entry, in order | Not built. It changes files that the job has not, and a failure half-way leaves them under other names |
| Stop a replay whose listing has another order | Not built. A model that sorts its restart files and removes the oldest would be stopped |
| Have keepers and the file server sort the listings | Chosen. The names change places and the disk's positions stay, so `telldir` and a snapshot's look at a listing work as before. A keeper holds each such listing until its end, since the reader may remove names meanwhile |
