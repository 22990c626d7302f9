# After a move, `rm $TMPDIR/r0.*` kills a rank, even one that never moved

- Status: open
- Test: `tests/bugs/moves/removing-its-own-scratch-files-by-pattern-kills-a-rank-that-never-moved`
- Rank: 2 (model-labelled)
- Kind: the job ends
- Takes: plain use (ranks make short-lived scratch files with names of their own, and remove them by a pattern)
- Promise: B1
- Shows: expected status 0, as in the release. The move is done, and within a few steps a rank is killed: "it listed .../scratch, part of which lies on another node since a move". That can be rank 0, which never moved. No rank uses another's file, and none existed at the move.
- Repeats: 3 of 3 runs at 6e8b354; the control is right in 1 of 1, and the release in 2 of 2. The release does stop a moved rank that lists a directory in which a neighbour had a file at the move.
- The tester's cause: the end of `inquire` in crates/state/temporary/src/guard/sharing.rs stops any listing while a former neighbour has a file there on another node (read). It is the price of a true listing; docs/moving.md's list of three stops does not name it.
- The tester's idea for a fix: show the other nodes' names in the listing, and stop only at their use.
- Regression: yes
- Found by: the third tester of the fixes (a model)
