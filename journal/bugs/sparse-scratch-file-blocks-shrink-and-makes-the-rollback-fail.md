# A sparse scratch file is restored without its holes, so a safe snapshot cannot be restored and `shrink` is refused

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/sparse-scratch-file-blocks-shrink-and-makes-the-rollback-fail`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (a temporary file that is longer than the scratch disk's free space, as direct access by record number makes) and a lost node
- Promise: R1, R4, V13
- Shows: the file takes 4 KiB of a scratch disk of 64 MiB, and all nodes have the same disk. `snapshot` is done. After a loss every node says "cannot put its temporary file on the target: no space left", and the job fails. Seen once: `shrink` is refused alike, so the cloud cannot be released.
- Repeats: 3 of 3 runs; the control (an offset of 1 MiB) 0 of 3
- The tester's cause: crates/library/checkpoint/src/temporary/saved.rs, `read_contents` (read), reads `st_size` bytes, and all are written again. descriptors/saved.rs does the same for deleted files.
- The tester's idea for a fix: save only the extents that `SEEK_DATA` gives, and leave the holes.
- Found by: the clients tester (a model)

## The fix

- Cause: As the tester read it.
- Fix: Only a file's extents are read, and each page of zeros of a file that had holes becomes a hole. The image still reserves address space for the whole length.
- Cost: None.
