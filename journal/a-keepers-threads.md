# A keeper's threads

## The problem

Each thread takes a process number, and a machine has 32,768 by default. A watched rank's keeper had four threads, and a moved one's five or six. All but two slept for nearly their whole lives: one waited for processes that ask
to be watched, one for a staged file to check, one for an unsettled call, and one for a lock to review.

## Options

| Option | Verdict |
|---|---|
| Start each for its work, and let it end | Chosen, as in 2b934b00. The one for staged files stays once it has begun |
| Let the main thread answer those that ask to be watched | It would wait for a caller that may be stopped, and for its own child before `exec`. So it only polls, and starts a thread |
| Answer file calls on the main thread | A call may wait for the console, whose answer comes through that thread |
| Make the keeper the warden of a moved rank | Not built. It would save one more |

## The result

`bench/growth 100 --only life`, on 8 nodes with two clouds, with a development build on a loaded machine. Threads for each rank at the peak of a snapshot after `grow`, from three snapshots. A second run gave totals of 13.3 to 13.5 before, and 11.4 to 11.7 after.

| | Before | After |
|---|---|---|
| Keepers | 4.2 | 2.1 |
| Ranks, with the three processes that hold a moved one's namespaces | 4.6 | 4.6 |
| Agents | 2.2 to 2.3 | 2.6 to 2.7 |
| Relays, mounts, the registrars and `run` | 2.4 to 2.6 | 2.6 to 2.7 |
| In all | 13.4 to 13.6 | 11.9 to 12.1 |

The aim of 6 is missed. A rank at home takes 4 with its keeper, and a moved one 7. The daemons' share should fall in a larger job, which was not run. Their code did not change, and their difference between the two runs was not traced.

## A second reading

A tester (a model) had a thread and a command wait for a lock while two other threads locked, appended and ran commands: at home, in a cloud 100 ms away, through a cut of 4 s and in a replay. All counts were right, in one run.
By reading, each thread that ends clears its flag under the lock that a starter takes, or rings the bell afterwards, so no work is left without one.
