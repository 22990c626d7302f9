# One registrar that is restored from before the log began anew stops the cluster, and then replaces the others' log

- Status: fixed
- Test: `tests/bugs/operations/daemons/one-restored-registrar-replaces-the-log-of-the-other-two`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an unusual case (the registrars were once emptied, as documented; later one disk is restored from an older backup)
- Promise: U5 (the old manual's `epochs.md`: "One's disk is lost, or restored from a backup: start it under the same name"), E14
- Shows: two registrars have the current log, with a running job and a drain. Expected: the third catches up, or exits with the cause. Got: no registrar answers any more, and none logs a word. When the three are restarted, all take the backup's log, and the job and the drain are gone.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/daemons/registrar/src/recovery.rs:78 compares only the voters, and :107 picks by term and index, which mean nothing between two lineages. The backup's term is higher, so it wins the next election, cannot commit over the others' committed entries, and wins every later recovery (read).
- The tester's idea for a fix: put the lineage in `Log` and in Raft's messages. A registrar whose lineage is not the majority's takes theirs or exits. A backup from a branch that "going back" in the old manual's `deployment.md` abandoned has the same lineage, and needs a thought too.
- Found by: the operator tester (a model)

## The fix

- Cause: recovery compared terms and indexes across histories.
- Fix: it takes the most recent log that holds the commits of more logs than it lacks those of, by lineage and entry by entry. The restored registrar takes the others' log. With no majority none goes on, and each says why.
- Also: a unit test in `recovery.rs` covers a branch of the same lineage. Such a branch goes unseen once compaction has left the two logs no index in common. Exiting was the other choice, but the manual promises that a restored registrar needs only to be started.
