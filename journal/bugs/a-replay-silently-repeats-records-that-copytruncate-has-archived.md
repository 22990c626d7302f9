# A replay silently repeats records that the user had archived by copy and cut

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-silently-repeats-records-that-copytruncate-has-archived`
- Rank: 1 (model-labelled)
- Group: own-names
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: Other processes' changes stay; a byte that no recorded call wrote rules the rollback out. Archived output whose name the job reused may be replayed with only a warning.
- Shows: archive and log together have day 1 twice. Status 0, no warning
- The tester's cause: crates/state/undo/src/clash.rs:253 looks for no clash in an empty new file, and :91 knows only rotation by name
- The tester's remedy: hold a new file's size against what the job's calls left
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

An empty new file was never examined. One that the job's last call had left with bytes now counts as rotated: a snapshot follows, and a rollback before that names it. See [the design](../gaps-in-the-rule-on-inputs.md#the-jobs-own-names).
