# Real software through a burst

Every run of the checks that are not in CI, the failed ones too. They shared six or seven cores of a machine with a load of 7 to 100, often four labs at once, so no time here is a figure.
All but the packages used dev builds. *Early* is up to d647a964, and *late* is bc022e79 or ea3c3a50.

## Two bursts and a lost node

Each bursts into two clouds, comes home, bursts again, loses a node and comes home. `grow --spread` takes the first cloud and `move` the second. ROMS goes whole to one, by `move`.

| Check | Build | MiB, and stock MPICH's | Outcome |
|---|---|---|---|
| NUOPC, ESMF 8.9.1 | Early | | Failed: the script moved the wrong half, and left one cloud empty |
| | Early | 669, 415 | Failed for its memory, before the files were compared |
| | Early | 319, 336 | 260 files are stock MPICH's |
| | Late | 321, 415 | 228 files are |
| NUOPC, ESMF 8.6.1 | Late | 364, 419 | 234 files are |
| ADIOS2 | Early, late | 99, 188; 99, 187 | 159 and 106 steps are |
| mpi4py with Zarr | Early, late | 315, 351; 312, 353 | 369 and 281 files are |
| ROMS, in a container with SSSD | Late | | Failed: 400 steps were asked for, and the time limit came at 394 |
| | Late | 1,077, 1,060 | The job ended well. A time limit's signal came during the comparison, so its "right" does not count |

The 669 MiB was not traced. Samples every 2 s through the two late runs passed stock MPICH's only once, while there were 16 processes in place of 8. A snapshot's tracer shares
its rank's memory and command line, and would double the script's one sample, but that is a guess.

## What `grow` gains

Eight ranks go from one node of one core to four such, over the reference link (`GAIN=heavy`). One run each.

| Model | `--ranks-per-host` | Steps at home | In the cloud |
|---|---|---|---|
| NUOPC, 8.9.1, plain | 1 | 13 | 33, then 37 |
| NUOPC, 8.6.1, plain (the one late run) | 1 | 22 | 50 |
| NUOPC, 8.9.1, shared arrays and ESMF's threads | 2 | 24 | 51 |
| ADIOS2 | 2 | 28 | 83 |
| mpi4py with Zarr | | 27 | 65 |
| ROMS, three files every 10 steps | | 34 | 0.63 times as fast, so it went home by itself |
| ROMS, every 288 steps, so none while it was timed | | 50 | 141 |

ROMS's first rank waited for home's files a third of the time, which the forecast of 3.28 did not foresee. Two earlier NUOPC runs were [refused](what-a-process-gives-up.md#a-segments-status),
and one of ROMS was given a wrong path.

## Other ABIs

`tests/outside/run --disturb` pauses one of MPICH's tests, moves a host, takes a snapshot, lets the test run to its end, and kills the node.

| Built against | Every 70th or 90th, early | Every 23rd, late |
|---|---|---|
| Open MPI 4 | 12 of 13 | 36 of 37 |
| Open MPI 5 | 10 of 10 | 38 of 39 |
| Intel MPI, with gcc and gfortran | 9 of 9 | 29 of 29 |
| The standard ABI | 7 of 8 | 21 of 22, when the run's time was up |

`win_shared_put_flush_get` was refused because the runner first moved a single rank. `gacc_flush_get`, `writeordf90`, `atomic_rmw_gacc` and `ctxsplit` passed limits of 60 or 100 s.
Each makes tens of thousands of round trips or more. Only `writeordf90` was run again, and passed in 134 s. Cray's library could not be tried.

Of conda-forge's Open MPI builds, spread over three domains and not moved, netCDF passes and so do ESMPy's 23 regridding tests. Two earlier tries of those, with the lab itself in a served `$TMPDIR`,
had no end in 240 and 200 s. Of mpi4py's 65 modules and parts 59 pass, and two are known failures. `test_rma`, `test_rma_nb` and `test_io` did not end in their time, and were not traced.
`test_util_dtlib` has "Invalid datatype" in 7 tests, all for half-precision floats, and did not end either. That is open, and was not compared with Open MPI itself.

## The rest

The Debian package of 658ece9a, built for glibc 2.28 and unpacked outside the checkout, runs the demo. The RPM has the same binary.

Twice a change to a conda library's file, most likely a hard link, made a job ask for a newer snapshot: `libatomic` and `libgcc_s`. A loss in those seconds would have kept the job.
