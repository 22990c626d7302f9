# A piped log's timer lines come twice after a rollback

- Status: open
- Test: `tests/bugs/rollback/a-piped-logs-timer-lines-come-twice-after-a-rollback`
- Rank: 2 (model-labelled)
- Kind: broken promise (output is doubled, none is lost)
- Takes: `run ... | tee`, a lost node, and a log line with a whole-number measurement that no unit follows, such as `time per step (us): 10123`
- Promise: R1 and R15: the output of an undisturbed run, and replayed lines are not repeated. docs/undo.md allows that a farm's "result may come twice", but this is one rank that is in step throughout
- Shows: 60 steps have 90 timer lines. The 30 second versions come in a block, without their steps. The last note says that ranks "ended before they had caught up", which is untrue
- Repeats: 3 of 3; the control passes (1 of 1)
- The tester's cause: 97d99402. The beginning `time per step us :` has `Sequel::Several`, which refutes each withheld line (read, not proved)
- The tester's idea for a fix: do not refute a line whose rank's next line is the expected old one in its place. Take a unit before a number as well
- Regression: yes: 3256a696 (3 of 3) and e5f3701a (2 of 2) are right
- Found by: a review tester (a model)

## Why it is open

No fix has been tried. 97d99402 stays, since the loss that it ends is worse than a line twice.
