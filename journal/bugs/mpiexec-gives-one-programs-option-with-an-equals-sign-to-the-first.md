# `mpiexec` silently gives a later program's `--env=` and `--wdir=` to the first program

- Status: fixed
- Test: `tests/bugs/operations/jobs/mpiexec-gives-one-programs-option-with-an-equals-sign-to-the-first`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: `mpiexec` takes the long options of `run`, and `--env` and `--wdir` are for one program (the old manual's `commands.md`).
- Shows: `mpiexec -n 1 A : --env=MODE=air --wdir=air -n 1 B` runs A with that variable and directory, and B without. It exits with 0.
- Cause: (read) `take_flag` in `crates/tools/cli/src/run/hydra.rs` matches only the bare names. A form with an equals sign falls to the last arm, which puts it before the first program.
- Repeats: 3 of 3 at 94d73697; the control is right.
- Fix: those forms go to the next program, as the others do
