# Parted neighbours that have both opened a staged file for writing each read their own

- Status: fixed
- Test: `tests/moves/sharing.txt`, "a staged file that one of its two users changes"
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: a move, and two ranks of one node that open a job script's file for writing before either changes it
- Promise: The old manual's `moving.md` ("all ranks there are checked against what they would have found had nobody moved")
- Shows: the second rank changes the file. The first opens it again, and reads the old bytes, with status 0.
- Cause: (read) an open for writing passes if the other's copy has the same version, since Fortran opens its inputs so. Each rank is then the writer of its copy, and a writer does not ask.
- Regression: no. On 3256a696 the script also reads the old bytes, with status 0.
- Found by: a fixer (a model)

## Why it stayed open

0bdefb1b fixed it, and was undone. A rank that opened a staged file for writing told its former neighbours' nodes which version it took, and the name was then *forked* there.
A writer of a forked file asked at each later `open`, and was stopped if another copy had changed. That broke plain use:

- [Three ranks that stage a file again were stopped](three-ranks-that-stage-a-file-again-after-a-move-stop-the-job.md).
- [Each read of an unchanged input at home waited for the cloud](a-home-ranks-read-of-an-unchanged-staged-input-waits-for-the-cloud.md).
- [A removed file came back at home](unlink-succeeds-and-leaves-a-file-that-all-ranks-staged-before-a-move.md).

Those are worse than this bug, which takes ranks that work together in one temporary file. No narrowing would do: the read that stalled is the very call that must be checked.

| Way | Why not |
|---|---|
| Make such files twins | Fortran ranks that keep one input open would be stopped |
| Mark the name where it is opened | A file that only one rank writes would wait through a cut |
| Stop at any difference | The rank that alone has changed the file reads the right bytes |

To try next: forks with a lease for readers, which a removal clears and an overwrite turns into twins. Test with three ranks.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
