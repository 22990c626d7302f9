# One job's `--history` keeps another operator's `drain` from moving any job

- Status: fixed
- Test: `tests/bugs/operations/fleet/one-jobs-history-keeps-drain-from-moving-any-job`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: `drain` resizes each job that holds a node, and one job's refusal does not stop the others (the old manual's `nodes.md`). Any operator can resize every job (the old manual's `security.md`).
- Shows: an operator who may not write in the user's directory drains a node. `drain` exits with 1, and neither that job nor a later one with no history moves. Seen once: with the history's directory renamed, `shrink` fails and `drain --self` is not heeded.
- Cause: (read) `submit` in `crates/control/resize/src/perform.rs` fails if the command cannot itself make a file in the history. `drain` returns at the first job's error.
- Repeats: 3 of 3 at 94d73697; the control is right.
- Fix: a resize that cannot be recorded goes on, and says so. `check` then has no word of that command's to judge; the ranks still record its epoch. `drain` names a job's error and goes on to the next job.
