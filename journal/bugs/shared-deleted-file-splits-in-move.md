# A move gives a rank a private copy of an unlinked file that a rank on another node has open too

- Status: fixed
- Test: `tests/bugs/migration/open-files/shared-deleted-file-splits-in-move`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (ranks open one scratch file in the job's directory and unlink it at once; one of them moves)
- Promise: V2, F1, V11 (the old manual's `moving.md`: refused if it "has a deleted file that another process has open")
- Shows: rank 0 writes 2 and syncs, and after a barrier and 2 s rank 1 should read 2. It reads the old 1, with status 0; the move said done.
- Repeats: 4 of 4 runs; the control 0 of 4
- The tester's cause: crates/library/checkpoint/src/descriptors/probing.rs:27 looks for other openers with a write lease, which sees only this node's mount. So saved.rs:114 lets the file travel as content (read).
- The tester's idea for a fix: for a served file ask home how many openings it has, and refuse. On NFS, or when the rank has opened the file twice, the check is skipped altogether, with the same result.
- Found by: the moves tester (a model)

The test for other openers was a lease, which sees one node. A rank now asks home how many handles a served file has on all mounts, and is refused by name if there are more than its own.

Not covered: an opener that reaches the file directly, on another host or while the rank has it from a mount. NFS tells a client nothing of other clients' openings, and refusing every deleted file there would keep any rank with a scratch file from moving.
