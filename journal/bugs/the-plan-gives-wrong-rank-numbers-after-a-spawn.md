# A resize's plan gives wrong rank numbers once the job has spawned children

- Status: fixed
- Test: `tests/bugs/migration/moves/the-plan-gives-wrong-rank-numbers-after-a-spawn`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a `join` while a spawned world lives)
- Promise: E1 (an epoch has one map everywhere), as the operator sees it
- Shows: a world of 2 has spawned 2 children, and 3 ranks join in east. The plan says "east: 3 ranks (4-6)". They are ranks 2 to 4, in the program, in `epochs`, and for `leave` and `move`. An operator who goes by the plan and runs `leave j 4` removes the last joiner and not the first. The plan in `--json` comes from the same list. `status JOB` also mixes the worlds, as in "0,0-1".
- Repeats: 3 of 3; the control (no children) is right.
- The tester's cause: crates/tools/cli/src/resize/report.rs:95 numbers all the map's seats in turn, across worlds (read).
- The tester's idea for a fix: number each world by itself, as `ranks` in inspect/epochs.rs does.
- Found by: the core tester (a model)

## The fix

- Cause: the plan numbered seats across worlds.
- Fix: the plan and `status JOB` number each world by itself, and write ranks as `epochs` does.
