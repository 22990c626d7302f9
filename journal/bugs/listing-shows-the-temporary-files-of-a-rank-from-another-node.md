# A listing of $TMPDIR shows the files of a rank that began on another node

- Status: fixed
- Test: `tests/moves/sharing.txt`, "hosts that meet each have their own names"
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: What a rank relied on stays true after a move, or the move is refused, or the job stops with the cause. The old manual's `moving.md` says that all ranks of a node are checked against what they would have found had nobody moved.
- The tester's cause: a listing is completed with the kin's files, but those of strangers are not left out (`inquire` in crates/state/temporary/src/guard/sharing.rs, read). Only a later use of such a name stops the job.
- The tester's idea for a fix: let the keeper answer the listing without the names whose record is a stranger's.
- Shows: two ranks on two nodes each make $TMPDIR/done.RANK, and are moved to one node. Each then finds both names, with status 0, so a count of the node's finished ranks is wrong. A clean-up by `rm -r` of a directory that both have is killed for the same reason.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 has it too.

## The fix

The cause was as the tester read it. The keeper answers each listing of a temporary directory, and leaves out what only a stranger has. See [the journal](../temporary-files.md#directories-after-a-meeting).

The first try chose the names before the directory was read, and showed a file that was made in between. It also took a file for the rank's own once a snapshot had counted it as a neighbour's.

- Cost: once a rank has come or gone, about ten calls of the keeper's for each name that is listed.
- Other test: `ranks_that_a_move_brings_together_each_make_and_remove_a_directory_of_one_name`.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
