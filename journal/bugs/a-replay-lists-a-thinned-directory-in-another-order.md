# A replay lists a directory in another order, if the job had removed only some of its names

- Status: open
- Test: `tests/bugs/undo/a-replay-lists-a-thinned-directory-in-another-order`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a fixer (a model), who mended [the emptied directory](a-replay-lists-a-restored-directory-in-another-order.md)
- Promise: A fixed-size job that loses a node ends with the files of an undisturbed run.
- Shows: on a tmpfs, a job that pairs a listing from before the snapshot with a later one gets another sum, with status 0.
- Cause: that disk puts a name that comes back before all that stayed. ext4 orders by a hash, and so gives the old order.

| Option | Why not, by reasoning |
|---|---|
| Rename every entry, in order | It changes files that the job has not, and a failure half-way leaves them under other names |
| Stop a replay whose listing has another order | A model that sorts its restart files and removes the oldest would be stopped |
| Have keepers and mounts sort the replay's listings | A listing is resumed by the disk's own positions, so they would have to keep one for each open directory, through moves too |
