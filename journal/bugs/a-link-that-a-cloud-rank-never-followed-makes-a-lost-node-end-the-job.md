# A link that a cloud rank never followed makes a lost node end the job

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `measured`
- Rank: 3 (model-labelled)
- Kind: the job ends where it could go on
- Takes: a cloud rank that runs `du` or `lstat`, a link that the user then removes or turns (an Emacs lock, `latest.png`), and a lost node before the next snapshot (some seconds in a lab)
- Promise: R1; the old manual's `undo.md`, Inputs: only links that the job reads or follows count
- Shows: status 1, ".#notes.txt has been changed, replaced or removed by another process after the job read it". A home rank survives
- Repeats: 3 of 3; the control passes (1 of 1)
- The tester's cause: `sight` in `files/src/home/session/sighting.rs` notes every link that is looked up as read (read, not proved)
- The tester's idea for a fix: have the mount send a deferred `ReadLink` when it answers from its cache, as it does for `Open`
- Regression: no: 3256a696 is wrong too (1 of 1)
- Found by: the clients tester (a model)

The cause was as read. A mount can follow a link without asking only once it has the text. So a lookup now notes a link only if that session has read it before. It costs the console eight bytes for each such link.

A deferred `ReadLink` was not taken: if the link had been turned since the lookup, it would note a version that the rank did not follow. A link that a node has followed once still counts at each later `lstat` there.

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's does change, so a new snapshot follows. A rollback before that stops and names `--feed`, and with that option it runs. Such a stop is no bug: a job whose replay would be wrong makes the same calls.
