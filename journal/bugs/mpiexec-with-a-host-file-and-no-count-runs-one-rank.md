# As `mpiexec`, a host file with no `-n` runs one rank, where MPICH runs one for each slot

- Status: fixed
- Test: `tests/bugs/operations/jobs/mpiexec-with-a-host-file-and-no-count-runs-one-rank`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (`mpiexec -f $PBS_NODEFILE ./model`, or `-hosts a,b -ppn 4 ./model`)
- Promise: B1, L9 (the old manual's `commands.md`, As mpiexec, takes `-f` as MPICH's flag and names no difference)
- Shows: the file has `home-0:3` and `home-1:2`. Expected: 5 ranks, as from MPICH's launcher, or a request for `-n`. Got: a world of one rank, exit 0, and no word.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/tools/cli/src/run/hydra.rs:24 adds `-n 1` whatever the hosts are (read).
- The tester's idea for a fix: count the slots when there are hosts and no `-n`. Also, `-host a -n 2 p : -host b -n 2 q`, which MPICH refuses, deals both programs over both nodes (:41).
- Found by: the operator tester (a model)

## The fix

MPICH 4.0.2 was tried: each program without `-n` gets a rank for every slot, `-ppn` replaces the slots, and with no hosts it counts one. `run` now does that where it reads the host file, since a pipe can be read only once. A second list of hosts is refused, as by MPICH.
