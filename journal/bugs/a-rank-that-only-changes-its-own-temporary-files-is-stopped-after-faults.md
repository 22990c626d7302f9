# A rank that only changes its own temporary files is stopped after faults

- Status: fixed
- Test: `tests/bugs/files/temporary/a-rank-that-only-changes-its-own-temporary-files-is-stopped-after-faults`
- Rank: 2 (model-labelled)
- Group: own-temporary-files
- Found by: the independent check, in a long run
- Promise: A rank's own temporary files follow it, and a job outlives a lost node. Only another process's change stops a moved rank.
- Shows: Each rank creates, links, renames and removes five temporary names that no other process uses. The job is stopped and kept, with status 75. No answer was wrong.
- Cause: The two stops have different causes, which are below.
- Repeats: 2 of the first 4 runs of this job, with different messages.

| Message | Before it |
|---|---|
| "which it has changed on another node in a way that could not follow it" | A home node's agent was restarted, one move missed its deadline, and then all five ranks moved to one cloud node |
| "which another process has changed or removed on the node that it has left" | The rank's first node was paused until the job rolled back, came back, and was then cut off for 6 s. That node's late undoing of its temporary files may have passed for another process's change (a guess) |

## The fixes

| Message | Cause | Evidence |
|---|---|---|
| The first | [A broken-off move left a file on its target](a-move-that-is-broken-off-leaves-a-temporary-file-that-stops-its-rank-later.md) | A script, and the node's journal in a later run of this job |
| The second | A directory was removed on the first node with no mark, by [a late rollback](a-late-rollback-of-a-temporary-directory-stops-a-rank-for-its-own-file.md) or by [a delivery](a-resumed-rank-is-stopped-for-a-temporary-directory-that-it-has-removed.md) | A script for each, and a rank's log in the day of bursts |

The records of the first two stops were not read again, so those are matched to these causes only by their messages and circumstances.
With the fix for directories alone, one of three runs of this job was stopped, with the first message. With both fixes, six of six were clean, at a load near 140.
Once no job stopped early, the three did not fit in the 420 s that a script gets on a busy machine. They now run at once.

## Another sighting

A tester (a model) met the same message with no lost node, in `tests/independent/run --seed 582 --job-seconds 30 --kind drawn --lab="--mbit 10"`. The rank had moved twice, and its former neighbour had left the job a second earlier.
The job was elastic and had no snapshot, so it failed. That the leaver's clean-up was the cause is a guess. Two more runs of that seed, which were cut short after some minutes, did not show it. It was not traced, and that seed was not run with the fixes.
