# As `mpiexec`, `-env NAME=VALUE` takes the next word into the value, and the job runs with both wrong

- Status: fixed
- Test: `tests/bugs/operations/jobs/mpiexec-env-with-an-equals-sign-swallows-the-next-word`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (MPICH's launcher takes this form, and it is the only form of run's `--env` and `--genv`)
- Promise: L9, U10 (the old manual's `commands.md`, As mpiexec: "it takes `run`'s long options and these flags of MPICH's launcher")
- Shows: `mpiexec -n 1 -env MODE=fast nice PROGRAM`. Expected, as from MPICH: MODE is `fast`; or an error. Got: exit 0, MODE is `fast=nice`, and the wrapper is not run. A flag is swallowed in the same way (`-genv A=1 -l` gives `A=1=-l`).
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/tools/cli/src/run/hydra.rs:33 strips any number of dashes, and :39 and :40 always take two words (read).
- The tester's idea for a fix: take one word if it has an `=`.
- Found by: the operator tester (a model)

## The fix

`-env` and `-genv` take one word if it has an `=`, as MPICH 4.0.2 does (tried).
