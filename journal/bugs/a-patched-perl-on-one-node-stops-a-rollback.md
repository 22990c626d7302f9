# A patched Perl on one node stops a rollback

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-patched-perl-on-one-node-stops-a-rollback`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: A job with a snapshot outlives a node, and a node's own programs and libraries are no inputs.
- Shows: Ranks run a Perl script, and one node has another version of a module in its own `/usr/share/perl`. A different node is lost. The job is kept with status 75, since "another process" has changed that module. No file has changed since the job began.
- Cause: `may_differ_between_nodes` in crates/state/undo/src/places.rs takes code in `/usr/share` for data, and two nodes' answers about one name count as a change (read).
- Repeats: 3 of 3 on a build from between 2071de38 and 0a27e7be; the control is right, and so are 85f2a334 and 953f10fe.

## The fix

Only the first answer about a name is kept, so a second node's other file looked like a change. Such a name is now noted as *uneven*. If it is part of the nodes' systems it is no input,
and the replay does not inherit its answer. It still counts if a writer sees its own node's file change. A longer list of directories with code was rejected, since it would never be whole.

A replay must still find what all the readers in its lost course agreed on. So it is stopped if a patched node reads the module for the first time in the replay.
