# The gate, and one scheduler for all tests

## The problem

CI refused five of nine submissions, each for a few of its 2,400 tests. A passing run took 26 to 67 minutes, and on [a starved host](tests-on-a-starved-machine.md) it could not end in 90.
It ran in stages: linters, Rust tests, scripts, other people's suites, demos. Each had an idle tail, and the scripts' order ignored their length, so one of 400 s could begin last.
Both runners sized themselves by the number of processors, which a cgroup's quota does not change. The 30 scripts of `apart.tsv` and the upgrades ran only by hand.

## What tests cost

All figures are from single runs on 32 virtual cores that other work loaded one to four times over. So wall times are too long, and processor times about right.

| Part | Number | Sum of wall times | Processor time |
|---|---|---|---|
| The gate's lab tests and scripts | 165 | 2,700 s | 2,900 s |
| Crates' own tests of 2 s or more, with the simulator | 92 | 950 s | 1,060 s |
| Another script, mean of 63 drawn at random | 1,200 | 14 s each | 5.8 s each |
| Another Rust lab test, mean of 27 | 380 | 5.4 s each | 5.8 s each |
| A script with three emulated machines, mean of 2 | 25 | 55 s each | 105 s each |
| Other people's suites, with their installation | 1 | 240 s | 680 s |
| shellcheck | 1 | | 190 s |
| An earlier release's build | 1 in the gate, 5 in all | | 960 to 1,350 s each |
| A release build, for the packages or by `cargo install` | 2 | | about 2,200 s each, by subtraction |

I had expected the scripts to be the cost. But the two release builds together take more than all of the gate's tests, and a script uses less than half a core.
The whole suite comes to some 17,000 s of processor time and 26,000 s of waiting. On 22 cores, 40 at a time, that is 13 minutes after the builds. It is an estimate.

## The division

`tests/gate.txt` has the reasons. Lab tests are listed by full name, so a new one does not join by accident, and one that is renamed or deleted fails the run.

| Refused commit | What failed | In the gate |
|---|---|---|
| Before f4a58f8a | [A test that timed its waits](file-leases.md#a-test-that-failed-on-a-busy-machine) | `small_files_are_made_and_reread...` |
| e5adb7ec | [Two races](fault-testing.md#tests-that-passed-here-and-failed-in-ci) | `a_mapping_follows_a_file...`, and both races' scripts. The other test went in 3c98eb04 |
| [Work that was set aside](work-set-aside.md), twice | A relay's descriptors, and a link count in the independent check | `ten_bursts_leak_nothing`, and all of `independent::` |
| 85f2a334 | A script that [the log did not name](fault-testing.md#a-failure-that-the-log-did-not-name) | It cannot be |
| 40c9f99f | [A reused process number](process-numbers-of-scripts.md) | `queued-detached-segments...` |
| 6dd7cb05 | [Eight tests](tests-on-a-starved-machine.md) | All but the second kernel's, which is emulated |

`cargo install` and its demo are only in the whole suite. The packages' build covers the release profile, and the demo runs from it.

## The scheduler

| Option | Verdict |
|---|---|
| Keep nextest and the scripts' runner, and run both at once | Not tried. Neither would know the other's load, and nextest has only fixed weights, written by hand |
| Make each script a test of nextest's | Not tried. It has no dependencies between tests, and measures no processor time |
| One scheduler, which runs each Rust test as nextest does, in a process of its own | Chosen. `tests/bugs/run` is now a front for it |

Builds start first, then tests by recorded wall time, and last those that run alone. A test claims its recorded mean use of cores, or its use in the last second if that is more.
It starts if the claims stay within 70% of the cores. That alone holds under a quota, where the machine looks idle.
Beyond one test for three cores, a fifth of the machine must also be idle, as before when it was half. That covers other work, stolen time and waits for the disk.
There are at most 1.25 tests a core, and none starts while half of the process numbers are in use. These shares are judgements. I first took 80% and two tests a core, and gave that up when the sample showed time to spare: a missed deadline costs more than a minute.

Limits of time, PID namespaces, and a pipe for output are as they were. A file would have been simpler, but a job treats a file that it inherits otherwise than a pipe.

| Ways to measure processor time | Verdict |
|---|---|
| `wait4` | Not enough. A lab's daemons are orphans, and the kernel drops the times of a killed host's processes |
| A cgroup for each test | Exact, but needs a writable hierarchy, which containers and ordinary users lack |
| Adopt the orphans, and sum the descendants' times in `/proc` each second | Chosen. It misses up to a second at each killed host and at the end |

A test is called slower at twice its figure and 10 s more. The figure is first scaled by the run's median slowdown, or a starved machine would name every test.

## The binary

A run uses its own copy of the binary, so that a build for a rerun changes nothing under it. The copy has no line tables: 84 MB for 270.
Up to 250 scripts copy it, as each kept job does, and a synced copy takes 0.09 s for 0.33 (medians of three). Panics still name their lines, and backtraces their functions.

That shortens `suspend`, at which some scripts aim. Of twelve scripts on `suspend` and `resume`, ten showed their bug in both of two runs on 953f10fe at 80 MB.
The two on a replaced console that wakes are races. They showed theirs in 5 of 10 runs, and in 5 of 6 with the binary padded to 266 MB. That is too few to tell, and only one of them acts during the copy.

## Not done

- Scripts do not share labs. [A start is cheap](a-labs-fixed-costs.md), an idle lab is not, and each such script would need a second reading.
- No test's files moved to another disk.
- shellcheck keeps no cache. It runs beside the build, and is never the last to end.

## What it found at once

`tests/site/upgrade` from 4d4e689 had failed since b27f13a0, which reworded a line of `status`, and nobody had run it. It now translates that line, for a release that has the old words, and compares all else as before.

## The first two runs

Both were on aec6c59b, beside other work that kept the load at 50 to 120, with the development build and the earlier release ready.

| Run | Result |
|---|---|
| 32 cores | 909 s, and 6,400 s of processor time. 965 passed, and 2 failed for real mistakes in that commit: a shellcheck warning and a crate's test. The tests ended after some 10 minutes, the packages' build, at the lowest priority, after 13, and the demo took 125 s |
| A quota of ten cores | Stopped by hand after 11 minutes, with the packages and the longest tests done. Only that warning had failed. It used 5.7 cores on average, and was throttled in 5% of its periods. The rest would have taken some 9 minutes |

In the second the release build ran again though no source had changed, from `embedded-library` on, for 5 minutes. That is not traced.

## The first whole run

It ran on 421fc61e with 28 cores, beside other work, and was stopped after 40 minutes, when 1,737 of its 2,676 tasks had ended. Those left were mostly crates' own tests. Four failed, and none by chance.

| Test | Cause | Cure |
|---|---|---|
| `the_operators_day_goes_as_its_page_says` | The change for heterogeneous jobs read the node list from a variable, where `scontrol` had found it | `scontrol` finds it again |
| `a_command_that_a_cloud_could_change_is_hidden_from_it_and_not_run` | A relay missed a socket that opened and closed between two ticks, and listed the dead node for 4 s. The lab's slow start had hidden that | The mesh [reports each closed socket](second-readings-of-the-wrong-answers.md#two-deaths-and-a-closed-socket). Two earlier cures patched the comparison of ticks, and the first failed in the next whole run |
| `homes-copy-is-never-tried-on-a-ranks-own-node`, `parted-ranks-random-calls-disagree-with-one-disk` | Each did what a fix now refuses | [Replaced](replaced-tests.md#a-snapshot-that-needs-one-nodes-input) |

The first three have joined the gate. The last needs emulated machines.

Two scripts that had passed there failed in the next whole run, on 7b4174ec. Both could not try their bug, and both fail now and then on 6ecf0dcb too. Both are mended, and in the gate.

| Script | How | On 6ecf0dcb; on this code |
|---|---|---|
| `rollback-puts-a-rank-in-another-directory-after-a-rename` | Its snapshot is refused, as the cloud rank's renamed directory shows as deleted. [The mount heard of the rename in another lookup](bugs/rollback-puts-a-rank-in-another-directory-after-a-rename.md#a-lookup-that-nobody-waited-for) | 1 of 60 controls; 2 of 60 |
| `a-namelist-with-the-inode-number-of-a-copied-log-changes-in-a-later-rollback` | None of 200 new files gets the log's old number. [The console's own files took it](replaced-tests.md#a-race-for-an-inode-number) | 1 of 9; 0 of 9 |

The lab tests' recorded costs add up to about 24,000 s of wall time and 16,600 s of processor time.
We had expected work at the lowest priority to cost the suite nothing. But the scheduler starts more than a test for every three cores only while a fifth of them are idle, and such work counts as busy.
So 32 tasks ended in the first 12 minutes. The suite's own two release builds hold it back in the same way.

## The second reading

A reviewer (a model) who wrote none of this read the runner, the list, the notes of every refused submission, and 6ecf0dcb's scripts.

| Question | Finding |
|---|---|
| Does the gate hold each promise? | Yes, but it lacked `mpi::losses::`, which the third promise names. Those four have joined. It has every test of `faults::` that is not ignored. The ignored ones, such as relays paused beyond every time-out, are in neither suite, as before |
| The main job, upgrades, installation and demo? | Yes. `cargo install` and the upgrade from 4d4e689 are only in the whole suite |
| Each test that refused a submission? | Yes, but for the emulated one and the one that no log names |
| Does `--all` run all that ran before? | Yes: the linters, documentation tests, Rust tests, scripts, outside suites, both installations and both demos, and now `apart.tsv`. `upgrade-kept` from 953f10fe has gone with that release's kept jobs, whose refusal two scripts test |
| Is a limit eased? | No. A Rust test has 960 s and a script 420 s, as before. Demos, upgrades and builds had no limit and now have one |
| Can a failed, killed or unstarted test pass? | No. Only status 0 passes, a test whose need failed fails, and a run with fewer results than tasks gives 1. The runner's tests now try a killed task, a killed `timeout` and a missing program |

It found three gaps, which are mended.

- A script could leave the gate by a row in `open.tsv`, since an open bug's script fails no run. A test of the runner now forbids that.
- `scripts/faults` needs nextest, which only the old `scripts/test` installed.
- The stripped binary left less time to the one script that pauses a console during the copy, and a try that misses it passes. That script now pads its binary by 180 MB.

The gate also gained the tests of the worst wrong answers fixed since 6ecf0dcb (the colon under `sbatch`, a dead rank's share, late errors, an agent's old disk, a node's own disk), and one of overload.
`mpi::foreign::` stays out, as it fetches three MPIs.

One hole remains. A crate's own tests run from cargo's folder, and a name that matches nothing passes. So a test that is renamed and rebuilt during a run would pass unrun.

| Changed test | Verdict |
|---|---|
| `tests/site/upgrade` translates a line | As strict. It drops only the request's number, which the old release never printed, and translates nothing for 6ecf0dcb |
| The stripped binary | As strict, but for the script above. It is the same code, and nearer to what users install |
| 74 nodes a step in place of 96 (b59f681d) | Right. The function gives the fewest that fit: 74 takes 7 steps of 7 ports, 73 takes 56 ports, and 48 takes 55. The case had never passed |
| The registrar's unknown version, 99 for 9 | Weaker: 9 was the very next version, and 99 would let a reader accept one too many. It is now the current version plus one |
| `moves::own_disk` expects "needs /mnt/restart" (4088c7e0) | As strict. `snapshot` must still fail and name the option, and must now name the file too. A new script tries both losses |

## The whole run after evictions, budgets and the rest of the port

On 4fa865e0, with six cores taken by other work, 2,836 tests passed and one failed, in 2,225 s with the builds and 28,280 s of processor time. The failure was a real crash of [teams in turn](teams-in-turn.md#a-second-reading), in about one job of 45.
Its test is in the gate. The tests that the run called slower were new to its table, but for the watcher of notices, which now tries eight kinds, and two of the simulator's on lost nodes, which are not traced.

Under a quota of ten cores the operator's day then failed at once. It asks for more nodes than the machine has cores, so that each offers one, but it counted the quota's ten while the lab dealt out all 32.
It now counts what the lab does, as does one other test with that premise. On a machine with no quota both are as they were.
