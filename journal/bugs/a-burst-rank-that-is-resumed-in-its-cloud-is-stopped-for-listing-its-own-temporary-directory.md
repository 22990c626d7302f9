# A burst rank that is resumed in its cloud is stopped for listing its own temporary directory

- Status: fixed
- Test: `tests/bugs/files/temporary/a-burst-rank-that-is-resumed-in-its-cloud-is-stopped-for-listing-its-own-temporary-directory`
- Rank: 2 (model-labelled)
- Group: resumed-claims
- Found by: a tester (a model)
- Kind: crash
- Trigger: plain use
- Promise: Temporary files that a rank wrote follow it, and a suspended job runs on when it is resumed.
- Shows: a rank makes a `TemporaryDirectory` at home, moves to a cloud, and makes a folder in it. After `suspend` and `resume` on that node, its clean-up stops the job with 75: "it listed /tmp/..., part of which stayed on a node that it has left". Without the folder, or resumed at home, it is right. A second `resume` got through
- Cause: the suspension delivers the folder to the rank's first node, which records it as placed, like a staged input. A resume elsewhere takes nothing back there, so that node reported the folder as a script's, and the rank's `rmdir` of its parent was stopped
- Repeats at 816ad26d: 3 of 3; control right 1 of 1

## The fix

A directory that a delivery has made counts as the rank's, as a delivered file does. What a script puts into it is still reported.

The first guess, that the folder left on the cloud node was to blame, was wrong. Printing the first node's report showed the folder there.
