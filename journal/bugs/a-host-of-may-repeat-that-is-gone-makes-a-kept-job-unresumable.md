# A kept job cannot be resumed while a host of its `--may-repeat` has no address

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-host-of-may-repeat-that-is-gone-makes-a-kept-job-unresumable`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: a suspended job can be resumed, and its directory needs nothing from the hosts that it had (the old manual's `recovery.md`).
- Shows: the job ran with `--may-repeat monitor:8125`, and that name is then retired. `resume` exits with 1, also with `--may-repeat all`.
- Cause: (read) `run` in `crates/daemons/console/src/start.rs` resolves the first command line's allowances again, and then discards them for the kept ones. A standby that takes over passes the same line.
- Repeats: 3 of 3 at 94d73697; the control is right.
- Fix: Only a new job resolves its command line's allowances. A resumed one has them from its directory, and a standby from the log.
