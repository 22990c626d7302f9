# A listing of $TMPDIR shows the files of a rank that began on another node

- Status: open
- Test: `tests/bugs/moves/listing-shows-the-temporary-files-of-a-rank-from-another-node`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: What a rank relied on stays true after a move, or the move is refused, or the job stops with the cause. docs/moving.md says that all ranks of a node are checked against what they would have found had nobody moved.
- The tester's cause: a listing is completed with the kin's files, but those of strangers are not left out (`inquire` in crates/state/temporary/src/guard/sharing.rs, read). Only a later use of such a name stops the job.
- The tester's idea for a fix: let the keeper answer the listing without the names whose record is a stranger's.
- Shows: two ranks on two nodes each make $TMPDIR/done.RANK, and are moved to one node. Each then finds both names, with status 0, so a count of the node's finished ranks is wrong. A clean-up by `rm -r` of a directory that both have is killed for the same reason.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 has it too.
