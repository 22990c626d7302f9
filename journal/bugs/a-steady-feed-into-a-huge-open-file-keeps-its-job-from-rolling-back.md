# A steady feed into a huge open file keeps its job from rolling back

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `fed-huge-file`
- Rank: 2 (model-labelled)
- Kind: the job ends where it could go on, and no snapshot helps
- Takes: a feed that appends every few seconds to an open file of over 64 MiB, and a lost node
- Promise: R1
- Shows: status 1, since the file "has been changed by another process"
- Regression: yes: 3256a696 is right (1 of 1)
- Found by: the fixer of [the corrected record](replay-silently-reads-a-corrected-record-of-a-large-file-that-also-grew.md) (a model), as a cost of that fix

## The fix

No snapshot hashed such a file, so growth could not be told from a correction. Now a snapshot also hashes the files that another process has added to between two snapshots, once for all nodes, up to 4 GiB for each node.
The first growth brings a new snapshot, and every snapshot from then on has the hash. Files that stay as they are, and the job's own, are not read. The hash is streamed.

Other test: `a_huge_open_file_may_grow_once_a_snapshot_has_found_it_growing`.

The costs: the console reads such a file at each snapshot, which is safe only after that, and at each look after it has grown. The ranks run meanwhile, so a record that is read and then corrected before the hash reaches it goes unnoticed.
A file over 4 GiB is [still in the way](a-steady-feed-into-a-netcdf-4-file-keeps-its-job-from-rolling-back.md).

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's does change, so a new snapshot follows. A rollback before that stops and names `--feed`, and with that option it runs. Such a stop is no bug: a job whose replay would be wrong makes the same calls.
