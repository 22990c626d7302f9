# A rollback does not take back a directory's time, a removed directory's inode or a link's owner

- Status: open
- Test: `tests/bugs/recovery/undo/rollback-leaves-directory-times-inode-numbers-and-link-owners`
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

The owners of links, and the attributes of pipes and sockets, are taken back (`the_owner_of_a_link_and_the_mode_of_a_pipe_go_back`).

So is a directory's time (`a_directorys_time_goes_back_unless_another_process_has_changed_its_names`). Before the job's first change in an interval, a writer saves it with a sum over the names and inodes. The rollback
puts it back if the sum is the same again. Otherwise a cache that goes by that time, such as Python's of its modules, would miss another process's file. It costs one listing of each changed directory in an interval.
All ranks may make that at once, so a directory of over 4,096 entries keeps its new time.

## Still open: the inode

Linux can neither link a directory nor make one with a given number and birth. So it must never be removed: the keeper would have to park it in the journal and answer the `rmdir` itself. That was tried with `mv` in a shell, and not built.
A process that works in the parked directory makes its file with no error, where after `rmdir` it gets `ENOENT`, and that file would go with the journal. By reasoning, so would another NFS client that has the directory cached.
That loses data in runs with no fault, to mend a number after a rollback.

A second try, also with plain calls, gave the parked directory mode 0, so that nothing can be made there. That stops the loss. But a process in it could then not leave by `cd ..`, which works after `rmdir`, and `getcwd` gave it the
journal's path. A script that removes the directory in which it stands would break with no fault.
