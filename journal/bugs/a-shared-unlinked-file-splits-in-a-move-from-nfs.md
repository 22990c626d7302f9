# On NFS, a move silently splits an unlinked file that two ranks share

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-shared-unlinked-file-splits-in-a-move-from-nfs`
- Rank: 2 (model-labelled)
- Group: nfs
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: A moved job ends with the bits of an undisturbed run.
- Shows: the move is done, and the moved rank never sees its neighbour's later writes. Status 0.
- The tester's cause: crates/library/checkpoint/src/descriptors/probing.rs:62 takes "cannot tell" on NFS for "nobody", even for a rank of the same job and node, so the file travels as a private copy. Only journal/bugs/shared-deleted-file-splits-in-move.md admits a gap.
- The tester's remedy: compare the inodes of all the node's ranks' nameless files, and tie those ranks or refuse.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1

## The fix

The cause was that. Such a file now [ties its ranks, and travels once](../deleted-files-in-a-group.md).
