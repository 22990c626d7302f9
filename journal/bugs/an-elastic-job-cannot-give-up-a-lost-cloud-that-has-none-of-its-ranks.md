# An elastic job cannot give up a lost cloud that has none of its ranks, and never ends

- Status: fixed
- Test: `tests/bugs/operations/fleet/an-elastic-job-cannot-give-up-a-lost-cloud-that-has-none-of-its-ranks`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: hang
- Trigger: ordinary fault
- Promise: Refused (3): no epoch, ever. Pending (4): settles by itself, and `status JOB` tells how. Home's copy outlives all cloud nodes and one at home; `shrink --abandon` returns to it, or is refused if it visibly cannot.
- Shows: A move home commits, and the cloud goes before it confirms. `--abandon` is refused, since the job "has no snapshots", though none is needed. All ranks finish; only `cancel --force` ends it, with 143. A fixed-size job gives 0.
- The tester's cause: membership/src/coordinator/protecting.rs:102 refuses elastic jobs before `abandon` looks.
- The tester's remedy: Let `Event::Abandon` serve elastic jobs, also as a failure epoch for ranks there.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2
- Fix: only snapshots are refused to an elastic job. `--abandon` gives its nodes up as if they were lost.
