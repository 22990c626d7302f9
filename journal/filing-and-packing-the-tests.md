# Filing the tests by feature, and packing the whole suite

## One tree and one library

The 1,295 scripts lay in 19 areas, which mostly said who had found a bug: a test of a rollback could be in `rollback`, `undo`, `moves`, `kept` or `nfs`.
Their shell files gave `start` seven meanings, `finish` and `snapshot` six, and `lose` four.

| Option | Verdict |
|---|---|
| Seven features, flat | `recovery` would have 384 scripts |
| Topics below the large features only | The line that sources the library would differ by depth, and the runner would need a search |
| Seven features and 23 topics, all at one depth | Chosen. A model sorted the scripts by title, so some could as well lie elsewhere |
| One `start` with options | No. The seven start different programs and wait for different things, so each got a name |
| Regroup the Rust suites too | No. Cargo finds suites only one level down, and every name in the gate and the journal would change. `tests/README.md` maps them |

A program renamed the calls in each script's syntax tree, from `shfmt`. It first listed every other use of an old name, and found the ones that a search for commands misses: 61 as the argument of a waiting loop, nine inside `eval`, and one in `declare -f`.
A missed name could have passed in silence, since `CHECK && wrong` takes "command not found" for a pass.
A second program compared the old tree with the new, token by token: each script, and each function that it can reach. The names in the suite, the gate and the table of costs are the same but for their folders. Apart from paths, these differ:

| Change | Effect |
|---|---|
| Six waiting loops are one, `within`, with the period in a variable | Five scripts on upgrades now ask every 0.2 s, not 0.1, whether their cluster is up |
| The disks' `snapshot` is the common one | The refusal is in the last line, not above it |
| `cw` and `lab` follow a variable, where two files defined them again | None |

`scripts/lint` now refuses a function that the library defines twice, and a test in the gate refuses a script at a depth where the runner would miss it.
Scripts' own local functions were left as they were.

## What set the suite's length

A whole run on 85c04266, beside other work, took 2,927 s and 34,815 s of processor time. Its log gives each task's start and end.

| Minutes | What ran | Why so little |
|---|---|---|
| 0 to 6 | The build | |
| 6 to 12 | Four other builds, and no test | Linters stood first in the one queue, and the builds' claims left no room for them |
| 12 to 18 | 5 to 8 tasks | Builds at the lowest priority still counted against the 70% that may be claimed |
| 18 to 43 | Tests, whose mean use added up to about 14 cores of the 22 allowed | A script with emulated machines claims 6 cores and uses 2, and two or three ran at once for ten minutes. Each lab claims 1.5 as it starts. Other work had a share too |
| 43 to 49 | Two demos and two tests on emulated machines, one at a time | They need quiet, but use two cores each |

I had expected the longest tests to set the length. They do not: none takes over 270 s, and they start first.

## The changes

No quiet machine was to be had, so these figures are from a model: the real scheduler on a pretended pool of 32 cores, with the recorded costs.
Each test's use varies from second to second, and the kernel adds 15%. Both are guesses, as are the builds' costs. The old rules take 2,241 s in it, and a real run of 4% fewer tests, beside some other work, took 2,225.

| Change, by itself | Seconds | Gain |
|---|---|---|
| None | 2,241 | |
| Builds have a queue and claims of their own, and the cores that they use count as idle | 1,899 | 342 |
| Cores that are set aside, or claimed for a start, may lie in the unclaimed 30% | 1,890 | 351 |
| Tasks that need quiet run two at once, each held to 16 cores | 2,094 | 147 |
| All three | **1,433** | 808 |
| All three, with five earlier releases to build; the old rules take 2,341 | 1,455 | |

Tests' usual claims still stay within 70% of the cores, and no limit of time has changed. But the machine is fuller, and the model knows nothing of deadlines or of the disk. **Only a whole run can show that the suite ends in 30 minutes and passes.**
The gate keeps the old rules, since it is short enough and a missed deadline there refuses a change. So does a run under a quota, where priorities do not count. With the old rules the model gives the same schedule before and after the change.

Both demos passed side by side, each on 16 cores of a busy machine, in 89 and 92 s.

Not tried: claiming more than 70%, or fewer than six cores for emulated machines. Both would spend the slack that deadlines need.

## The table of costs

Wall times that differed by a quarter were taken from the run above. Its processor times were not kept, so those come from part of a later run on a machine loaded three times over, scaled by that run's median and averaged with the old figures. A new test that this run had not reached has a guess.
