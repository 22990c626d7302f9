# A rollback puts a rank into the directory that has replaced its own, where it overwrites another run's result

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-puts-a-rank-into-the-directory-that-replaced-its-own`
- Rank: 1 (model-labelled)
- Group: identity
- Found by: a tester (a model)
- Promise: A job that rolls back ends with the files of an undisturbed run, and what another process made stays. A replaced directory on a path that the job used rules the rollback out.
- Shows: A rank works in `day`. The user renames that, makes a new `day`, and puts another result there. After a lost node the rank overwrites that result, with status 0 and no warning, also if 10 s pass before the loss. Home and cloud ranks are alike, and an open descriptor of a directory is swapped in the same way.
- Cause: A snapshot does not give its ranks' working directories to the journal, so nothing watches them (`InUse`, crates/daemons/agent/src/job/recovery.rs). The restorer then takes any directory of that name for one that the rollback has made anew: `is_remade` in crates/state/mover/src/manifest.rs, and `choose` in crates/library/checkpoint/src/descriptors/saved.rs (read).
- Repeats: 3 of 3 at 94d73697; the control is right.
- Fix: working and open directories are noted with the snapshot, by birth. A first fix in the agent missed cloud ranks, whose surveys have lost their directory by then. See [planned rollbacks](../planned-rollbacks.md).
