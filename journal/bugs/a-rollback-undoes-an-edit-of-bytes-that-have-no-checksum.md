# A rollback undoes an edit of bytes that have no checksum

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-undoes-an-edit-of-bytes-that-have-no-checksum`
- Rank: 3 (model-labelled)
- Found by: a fixer (a model), as what [checksums](../undone-bytes.md#checksums-of-the-jobs-bytes) leave
- Kind: a wrong answer. The edited bytes are kept with the other undone ones, and `run` prints where
- Promise: another's change stays, or stops the rollback
- Takes: another process that overwrites bytes in a file that the job has mapped for writing, and then a node's loss. Where no time stamp shows it, the same goes for bytes that the job has copied,
  or that two ranks have overwritten or appended side by side
- Cause: a store passes no call, and two ranks' writes have no order. To stop instead would refuse every rollback of such a job
- Fix: a rollback needs [a recorded call for each byte](../undone-bytes.md#every-byte-explained). A home rank's store to a mapping has none, so it rules a rollback out unless `--feed` names the file
