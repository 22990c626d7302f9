# Listing $TMPDIR kills a moved rank if a neighbour's file has the inode number of one of its own

- Status: fixed
- Test: `tests/moves/sharing.txt`, "each finds its own files by a pattern"
- Rank: 1 (model-labelled)
- Kind: crash of the job, with a false cause
- Takes: plain use, and a move
- Promise: V1; the old manual's `moving.md` ("A listing shows the files ... so `rm $TMPDIR/rank0.*` works")
- Shows: two ranks of one node write their own files in $TMPDIR, and each node has its own scratch disk. One rank moves, and does `glob("$TMPDIR/tile1.*")`. It is killed: "it used tile0.11, which stayed on a node that it has left". It never named that file. It takes only that the file's inode number at home equals that of a copy on the new node, which is likely on tmpfs or fresh disks. An mpi4py program under random moves and rollbacks met such a stop by chance in 2 of 2 runs, on ext4.
- Repeats: 3 of 3; the control (numbers that do not overlap) is right.
- The tester's cause: (read) the keeper adds the neighbour's entries with the other node's numbers. `Numbering::apply` (crates/library/interpose/src/listing.rs:72) finds a rule for that number and calls `Place::birth`, whose `statx` is watched, so the guard takes it for the program's look at that name.
- The tester's idea for a fix: make that `statx` unwatched, or give the added entries numbers that no rule has.
- Regression: no. The release stops the job at any such listing.
- Found by: the clients tester (a model)

## The fix

The tester's cause was right. The library's look at an entry's time of birth now passes the watch, since the program may never use that name. An entry from another node also has bit 62 set in its number, so it equals no file's here.

- Cost: none.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
