# A dry run of `shrink --abandon` promises a rollback that cannot happen

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-dry-run-of-abandon-promises-a-rollback-that-cannot-happen`
- Rank: 1 (model-labelled)
- Group: answers
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: `--dry-run` changes nothing; a forecast stall beyond `--deadline` is refused at once; `grow` refuses gains under 10%. Home's copy outlives all cloud nodes and one at home; `shrink --abandon` returns to it, or is refused if it visibly cannot.
- Shows: For a job with no snapshot, or an elastic one, it prints "plan: roll back" and exits with 0. An operator who checks so believes the job safe. The real command is refused.
- The tester's cause: resize/src/recovery.rs:64 takes "no snapshot survives" for "no obstacle", and line 50 returns before the leader's checks.
- The tester's remedy: Share one check between the dry run and the leader.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

The cause was the tester's. The dry run now has the leader plan the same abandonment, and log nothing.
