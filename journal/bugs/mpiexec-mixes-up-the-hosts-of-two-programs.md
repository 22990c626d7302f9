# `mpiexec -n 2 -host A air : -n 2 -host B ocean` silently runs both programs on both hosts

- Status: fixed
- Test: `tests/bugs/operations/jobs/mpiexec-mixes-up-the-hosts-of-two-programs`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a job script from a launcher on which `-host` belongs to one program)
- Promise: L9; the old manual's `commands.md`, As mpiexec (it takes the flags "of MPICH's launcher")
- Shows: expected air on home-0 and ocean on home-1, or an error: MPICH 4.0.2's launcher refuses this with "duplicate host file or host list setting" (run on the lab). Got one rank of each on each node, and status 0. With a cloud's node as B, both components straddle the wide area.
- Repeats: 3 of 3 runs; the control is right in 2 of 2.
- The tester's cause: crates/tools/cli/src/run/hydra.rs:42 turns each `-host` into a global `--hosts`, and the lists are joined (read).
- The tester's idea for a fix: refuse a second host list, as MPICH does.
- Found by: the operator's-tools tester (a model)

## The fix

A second list of hosts is refused, as by MPICH. See [a host file and no count](mpiexec-with-a-host-file-and-no-count-runs-one-rank.md).
