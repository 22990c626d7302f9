# After a move, `rm $TMPDIR/r0.*` kills a rank, even one that never moved

- Status: fixed
- Test: `tests/moves/sharing.txt`, "each finds its own files by a pattern"
- Rank: 2 (model-labelled)
- Kind: the job ends
- Takes: plain use (ranks make short-lived scratch files with names of their own, and remove them by a pattern)
- Promise: B1
- Shows: expected status 0, as in the release. The move is done, and within a few steps a rank is killed: "it listed .../scratch, part of which lies on another node since a move". That can be rank 0, which never moved. No rank uses another's file, and none existed at the move.
- Repeats: 3 of 3 runs at 6e8b354; the control is right in 1 of 1, and the release in 2 of 2. The release does stop a moved rank that lists a directory in which a neighbour had a file at the move.
- The tester's cause: the end of `inquire` in crates/state/temporary/src/guard/sharing.rs stops any listing while a former neighbour has a file there on another node (read). It is the price of a true listing; the old manual's `moving.md`'s list of three stops does not name it.
- The tester's idea for a fix: show the other nodes' names in the listing, and stop only at their use.
- Regression: yes
- Found by: the third tester of the fixes (a model)

## Cause

As the tester read it. The census had a like stop, for a neighbour's file that existed at the move.

## Fix

A node that is asked about a listing gives the names that the job has written there. The keeper answers the first
`getdents64` itself, with those names before the local ones. Any use of one, removal and overwriting too, is an inquiry,
and stops the job if the file is still there. A report also leaves out a file that goes while it is looked at, which
would have had no record and so passed for a staged one.

Tests in `tests/moves/temporary.rs`: `a_listing_shows_a_former_neighbours_files_and_their_use_stops_the_job` and
`a_moved_rank_lists_what_its_former_neighbour_had_at_the_move`.

## Rejected on paper

- Letting the listing pass: a rank that gathers its neighbours' files would miss them in silence.
- Waiting until the other file has gone: two ranks that each list before they remove would wait for each other.
- Placeholders on disk: censuses, restores and the job's end would all have to know them.

## Cost and limits

Names that ranks have written reach their former neighbours' nodes in plain text. The job is still stopped if they do not
fit in the caller's buffer (32 KiB with glibc), if the kernel lets the keeper answer no calls, or if the lister looks at
each entry, as `ls -l` does. `seekdir` to the place of such a name starts the listing again.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
