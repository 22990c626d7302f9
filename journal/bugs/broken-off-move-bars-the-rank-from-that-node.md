# A move that is broken off leaves a half-placed temporary file, which bars the rank from that node for good

- Status: fixed
- Test: `tests/bugs/migration/moves/broken-off-move-bars-the-rank-from-that-node`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (the target's agent restarts, or the attempt is refused for another cause, while temporary files are put in place)
- Promise: E17, V15, E3 (a refused resize "had no effect")
- Shows: after the fault, `shrink` should bring the rank home. Every try is refused with "cannot put its temporary file .../piece.0056 on the target: already in use", so the cloud cannot be released until somebody removes the file by hand.
- Repeats: 2 of 3 runs; the control 0 of 2. Such a refusal also came once in 60 random moves with no fault at all, where others had been refused
- The tester's cause: crates/library/checkpoint/src/temporary/placing.rs:107 gives the file its name, and :109 its time of change only afterwards. A copy that is killed between them leaves a stamp that no ledger lists, and :96 takes the file for a stranger's (read).
- The tester's idea for a fix: set mode and times on the unnamed file before linking it, or accept a file that the keeper's journal records as `Placed`. Links and named pipes have the same gap.
- Found by: the moves tester (a model)

## The fix

- Cause: As the tester read it: a file got its name before its time.
- Fix: The keeper's record of a placed file says whether the rank ever ran there. A file of a copy that never did may be replaced by the same member, in whatever state. Naming the file last would not have covered links, pipes or NFS.
- Cost: None.
