# The last independent check

A model that wrote none of Causeway listed the promises from the brief and the manual, and only then read [the check](../tests/independent/README.md).
Before that it read the README and the pages on promises, offers, recovery, undoing, moving, messages, files, commands and detached jobs. It read the page on hosts afterwards, and not the others.

## The list

| Promise | The check had | Added |
|---|---|---|
| Each message once and in order; a leaver's delivered or returned; a lost relay only delays | Rules | |
| The same epochs for all; one copy of a rank; *done* and *refused* are true | Rules | Across `resume` too |
| Nothing succeeds across a cut | Rules and scenes | |
| An undisturbed run's bits, memory, clocks, files, streams and signals, after moves and rollbacks | Rules and scenes | |
| A true exit status; deaths known in time; no lasting hang | Rules | Status 75 for a kept job |
| A job takes only what is on offer, says so, and takes nothing after `shrink` | Nothing | Two rules |
| A lost node's ranks go to one spare | Nothing | A scene and a rule |
| A long move outlives a target, and a source | Nothing | Two scenes, at 20 Mbit/s |
| A suspended job needs nothing from its old nodes | Nothing | A scene that wipes them all |
| Tied ranks keep their shared memory | Nothing | Pairs count in a shared window |
| A pipe never gets an undone line | Only live pipes | Held output, and two rules |
| A replay gets the same answers, or the job is kept until `--feed` | Nothing | A scene and a rule |
| Overload only slows senders | A scene without snapshots | A snapshot, a lost relay and a lost node during one |

Not checked here: `supply` and start commands, slow nodes, `drain`, shelved and detached jobs, ties other than windows, cuts during a long move, and bounds on memory.
A bursting job meets its losses one at a time, with no drawn faults beside them. It is not in CI. Each new rule fails on its forgeries: 10 of 10, on two records.

## The runs

All had four nodes a domain, and dev builds that do not name their commit. By their times, A is 718f47c7 and B has the code of a4c446fc. So b2ad065f, which changes flow control, was not checked.
Seeds of 2 or 3 modulo 4 have UDP blocked.

| Build | Seed | Jobs | Messages | Faults | Rollbacks | Result |
|---|---|---|---|---|---|---|
| A | 401 | 4 | 396,878 | 65 | 9 | Failed: 3 |
| A | 402 | 4 | 559,326 | 59 | 11 | Failed: 2 and 3 |
| A | 0, bursting | 1 | | | | The judge crashed: 5. Judged again, one of these two was clean and one showed 1 |
| A | 3, bursting | 1 | | | | The same |
| B | 403 | 4 | 431,275 | 70 | 11 | Clean |
| B | 404 | 4 | 667,130 | 79 | 8 | Failed: 1 and 4 |
| B | 0, bursting | 1 | 55,277 | 8 | 6 | Clean |
| B | 1, bursting | 1 | 53,669 | 9 | 6 | Failed: 1, which also refused a `shrink`, and 5 |
| B | 2, bursting | 1 | 54,518 | 8 | 6 | Failed: 1 |
| B | 3, bursting | 1 | 44,189 | 8 | 6 | Clean |

Causeway broke two promises.

1. [A temporary file has one link too many after a rollback](bugs/a-set-aside-link-counts-on-a-temporary-file.md).
2. With all else calm, a move to east-0 was refused: "it cannot mount home's programs and libraries ... Address already in use". That node's agent had been killed twice a minute before, the second time during a `grow`, and the node was given up.
   The job ended rightly. Two tries at a smaller case did not show it, so it has no script. Our guess is a socket that the mount's earlier keeper left. It was job 3 of seed 402.

The check was wrong in three ways. No workload, seed or limit was changed for them. No second reader has seen these changes.

3. It demanded a command for every move, but an offer makes its own. Such an epoch must now be announced, and take only nodes that a `grow` has offered since the last `shrink`. Both records pass that.
4. It expected a cloud to write outside the job's directories on a lab without private files. The manual forbids that in every cloud, and the rule now demands `EROFS` on every lab. The record passes that.
5. The new code guessed that a resumed job counts its epochs from 0, where it goes on with a rollback. It also took a refused `shrink` to end an offer.

The five jobs that CI runs were clean once on B with these changes, and all 92 of their forgeries failed. The recovering one makes links too, so the first bug can fail it now and then.
