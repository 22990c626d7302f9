# A rollback does not take back a directory's time, a removed directory's inode or a link's owner

- Status: open
- Test: `tests/bugs/rollback/rollback-leaves-directory-times-inode-numbers-and-link-owners`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: R12, R1 (X41 excuses it)
- Shows: after a snapshot the job adds to one directory, removes another and changes a link's owner. Expected all three as at the snapshot, as they are for plain files. Got a newer time, another inode (by number and time of birth) and the new owner.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/state/undo/src/recorder.rs:351 keeps only a directory's mode and id, restore.rs makes a removed one anew, and attributes.rs:28 follows links (read).
- The tester's idea for a fix: record a directory's time at its first change, park a removed directory by renaming it, and use the calls that do not follow links.
- Found by: the known tester (a model)

## So far

The owners of links, and the attributes of pipes and sockets, are taken back (`the_owner_of_a_link_and_the_mode_of_a_pipe_go_back`). The other two were designed and not built.

A directory keeps its inode only if it is never removed, so the keeper would have to park it in the journal and answer the `rmdir` itself, or swap it for a fresh one just before. Either way a process
that works in it could go on making files there, and a file made in the instant before would vanish where `rmdir` should have failed. That harms runs with no fault, to mend a number after a rollback.

A directory's old time can be put back only if no other process has added to it, or a cache that goes by that time, such as Python's of its modules, would miss the new name. The next step would be a
tally for each directory, as files have, at the price of two more looks for each call on a name.
