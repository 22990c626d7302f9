# A moved rank goes on following a staged link to its old target

- Status: fixed
- Test: `tests/bugs/files/temporary/a-moved-rank-goes-on-following-a-staged-link-to-its-old-target`
- Rank: 1 (model-labelled)
- Group: staged-links
- Found by: a tester (a model)
- Promise: The job stops if a script changes a file in a temporary directory that a moved rank uses (the old manual's `moving.md`).
- Shows: A script points `$TMPDIR/forcing` at the next day's file with `ln -sfn`. The moved rank reads the first day again, and the job gives 0. It takes no fault.
- Cause: The keeper resolves a path through the rank's own copy of the link, and asks the first node only about the resulting name (`Guard::name_of`, read).
- Repeats: 3 of 3 at 2a7cea20; the control is right. It is older than 3c001b71.

## The fix

The keeper's resolver now gives each link on a path's way, and following one in a temporary directory is a look at it. The table of claims is asked, the first node compares a hash of the link's text, and it notes the answer for a rollback.
A changed or removed link stops the job with its name. A rank's own link is held against the first node as its own files are.

Links are compared by text, and not by size and time as files are. So a script may make the same link again, and two links that were made in one tick of the clock are told apart.
Nothing is held after the call, so a link that the rank no longer follows is free, and a file that was opened through it stays open.

It costs a rank of a parted host one round trip for each such link in each call, unless the rank has made the link. Such a call now waits through a cut, as other looks at temporary names do.
A link that a rank has made or changed on another node now stops a neighbour that follows it, as a file would. Ranks that have both opened a file through it before move only together, as they did.

## Options that were not taken

- Giving the rank's copy the new text would be the behaviour at home. But a cloud learns only hashes of what stayed, and the node's other ranks and every image hold the old link.
- Letting a rank follow a neighbour's link while the first node has the same text would miss a neighbour that has left that node and changed the link.

A rank that has read through a link before it left still [cannot return](replacing-a-finished-input-bars-its-reader-from-its-first-node.md) once a script has changed that.
