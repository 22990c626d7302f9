# A rollback on a network disk undoes an edit of a file that the job keeps writing

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-on-a-network-disk-undoes-an-edit-of-a-file-that-the-job-keeps-writing`
- Rank: 3 (model-labelled)
- Kind: a wrong answer. The edited bytes are kept with the other undone ones, and `run` prints where
- Takes: another process that overwrites bytes which the job has written since the snapshot, in a file that the job writes at least once a second; then a node's loss
- Promise: another's change stays, or stops the rollback
- Shows: the edit is not in the file, and the job succeeds
- The cause: only a time stamp could show it, and a writer on such a disk [asks for its own](../undone-bytes.md#the-manuals-limits) only after a rest. On a local disk the gap is the length of the job's own call
- An idea for a fix: a hash of each write. [That](../whose-change.md#learning-what-a-call-did) doubles the cost of a large one
- Found by: a model that read the code

## The fix

Writers keep [checksums of what they write](../undone-bytes.md#checksums-of-the-jobs-bytes), and a rollback stops if a file no longer matches them.
