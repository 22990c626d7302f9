# Checking the promises from outside

The fault tests have two judges, `causeway check` and the witness. Both grew up beside the code: one reads records that the library
writes, and the other was shaped by what the library already did. The witness, for one, leaves no receive open. So a third was written from the
manual, by a model that had read the existing fault tests, but none of the library's or the daemons' source.

## Choices

| Question | Choice | Why |
|---|---|---|
| Who judges? | A separate program, afterwards. The client only writes down | A client that checks itself cannot see a message that was both delivered and returned, and its checks cannot be tried on a forged record |
| Where do the logs go? | A folder that all hosts really share, one `write` a record | A killed rank then loses nothing, and the served files under test do not carry their own evidence |
| How is a message known? | Its tag holds its sender and a serial number | Error texts and the job's report name only a tag and a size. With unique tags each of them can be balanced exactly |
| How are a cut and a send ordered? | By the wall clock, which the lab's hosts share | Only sends that were certainly posted after `lab cut` returned, and completed before `lab heal` began, count |

At first many records had no send inside a cut, because the ranks sat in a collective call. The evidence counts showed that. Clients now
linger outside collective calls for one cut in each job.

## Can it fail?

Every rule has a forgery of a clean record that it must notice, and a test tries them all.

Then the simulator's 16 planted bugs were switched on in the real daemons, one at a time, for one or two jobs each.

| Planted bug | Broke the rule that |
|---|---|
| No duplicate filter | A message has at most one fate |
| Forgetting unmatched messages; dismissing leavers before they drain | No message is lost |
| Completing a send before its confirmation | No send succeeds across a cut |
| Counting old votes | All see the same worlds, and five more |
| Deciding without one domain; folding without one node | The exit status is true |
| No reordering; releasing a frozen rank early | Nothing hangs |

That is nine. It missed confirming after the seal, never probing, not asking a domain that is on offer, restarting a founder, calling a move
done early, evicting on one relay's word, and trusting a registrar's disk. It injects no fault at a job's start and restores no old disk, which
explains two. A first round had missed three of the nine, because its seed drew only fixed-size jobs.

## Reaching a path that it cannot see

A record shows what a client got, and not which way it came. So each rule for a newer path was tried against a bug that was planted
in that path, for one job.

| Bug | Broke the rule that | Times |
|---|---|---|
| Recursive halving pairs ranks off from the top level down | Sums follow the documented tree | 52 |
| `getrusage` forgets the time before a move | Clocks neither go back nor leap | 8 |
| A served file's third block is its second | A file is read on at the same byte | 585 |
| A remote node's own disk stays writable | Only that disk is read-only | 1,733 |
| One bit flips in small frames that go through a relay inside a domain | What arrives was sent | 0 on 18 nodes; 19 and 364 on 24 |

The last row showed that the first scattered traffic hardly took the path that it was written for. The agents' own decisions, printed
for a trial, gave the reasons. One send in twelve was synchronous, and its payload goes on the bulk lane, which ends the detour. A second
thread was always waiting. And with 18 nodes, two moves leave too few to scatter over. Without the first two, and on 24 nodes, 863 of
about 2,000 periods of 250 ms qualified in a job's first half minute.

## Recording a timeline that is abandoned

A rollback takes back the clients' logs with the job's other files, and so erases what the judge would most like to see.

| Option | Why not |
|---|---|
| Logs in a temporary directory | They travel in the rank's image, and go back too |
| Logs outside the job's directories | A write there fails the job |
| A socket to the driver | A rank that has one open cannot be copied |
| Raw system calls, which the library does not see | It would rest on a limit that ought to go |
| **Let the logs go back, and follow them from outside** | Chosen |

That turned out to be the stricter check. The surviving logs must satisfy every old rule with no excuse for a death, and they are themselves a test of
appends. But a replay was first the same as the original, so a frame or write from before the rollback would have passed. Payloads, terms and line lengths
now depend on the wall clock. The follower can miss a timeline's last records, so no rule needs all of them.

The rule that a safe snapshot is kept was wrong three times. It took each resize that was done for a new snapshot, where the manual promises only that some snapshot is safe.
It expected images in a cloud where the job has one node to outlive that node. And it dated a
rollback by when the follower noticed, which on a loaded machine was after the next move had been done.

## Instants that chance does not hit

Two hundred jobs of random faults had passed release 0.3.0, which broke its promises in six ways. The judge hid three: it looked only at ranks that
stayed in one domain for a whole cut, allowed an undefined source for any sender that ever departed, and excused every message to a rank that died. The others needed
calls or silences that the client never made. With a scene for each, the first run on that release broke all six rules: 39 sends and 59 collective calls across a cut,
23 forgotten sends lost, 23 time-outs without cause, 443 messages to the dead unreported, and 280 sources undefined.

## What it found

| Finding | Cause |
|---|---|
| An agent froze for good, silently, as three ranks moved onto its node. Once, in about 30 jobs; 49 aimed cycles and 18 replays of that job did not repeat it | Found by reading, so this is likely and not proven: the image's last byte was written with a blocking call on the agent's main thread. With the socket full, and the new process waiting for a served file, each waited for the other |
| A leaver received a message while an earlier one from the same sender came back | The earlier one had matched an open receive, and its payload was still on its way. The program never saw it, so returning it is right. The manual's definition of *delivered* did not say so, and now does |
| With `--send-timeout`, 13 messages were neither delivered nor reported to anybody | They were a leaver's open sends, and had timed out in an outage. It exited inside the barrier before it could test them. They now go to the job's report, as its returned ones did |
| A job stood still for 123 s with no fault active, in the receive of 2 MB from a rank that had just moved. Once, in about 330 jobs | First taken, wrongly, for a lost wake-up. It was very likely [a last chunk that never left](direct-path.md#the-last-chunk-that-never-left) |

From 0917a6d to 87b2cef the long runs covered 205 jobs, 2,643 faults, 1,530 resizes done, 137 deaths and 10.5 million messages, of which
65,591 came back and 42,062 were sent into a cut. The one true breach in them was the 13 messages. The hang came in a short run.

The judge was itself wrong four times, each time by reporting a breach that was none. It knew one of the three wordings with which the job's report returns
a message, then two. It took the end of a spawned world for an epoch that nobody had asked for. And it did not expect the first world to finish before a spawned one. And once any node of an elastic job's last ranks had ever been struck, it required the status of a lost node, even after a later crash or `cancel`.

The recovering jobs found faults in their first minutes. More than half ended because a rollback took the job's own appends for another writer's, once a rank had been
on a node that knew the file by another identity. And two lost nodes ended a job whose copy at home had not been made whole again after an earlier loss. Trying the manual's limits by hand found that a
file's maker and another rank could both remove it, since the maker's node answered for the name itself. The race that the clients now run showed that within three short jobs.

## Names that keep changing

The clients' files were tame: one temporary file that was rewritten in place, and served files that only grew. When temporary files got a new design, each client was given five names in
its temporary directory and five in the job's. At each turn it describes them, makes two random changes (create, append, cut, link, rename, `chmod`, remove), and describes them again. The one rule is that
it finds what it left. That needs no model of a file system, and it found four faults in its first twenty minutes, on code that passed every other test. Programs of ten lines then repeated each, and one written around the first found a fifth.

| Finding | Cause |
|---|---|
| A rollback blamed another process for a temporary file, and ended the job | A write to a file with two names went into the job's journal, but the removal of a temporary name did not |
| A job's file that was linked into `$TMPDIR` came back as two files, and the job exited with 0 | The image carried the temporary name as a copy. Such a rank is now refused, with the cause |
| A closed file changed its numbers in a move | It had got the inode of a removed temporary file, whose rule for translating numbers had outlived it |
| A deleted temporary file came back after a move | What a rank leaves on a node counted as staged for its former neighbour, which carried it along |
| A rollback blamed another process for an empty file | It had got the inode of a file that the job had written and removed, and with that its last time of writing |

Two of the five need the kernel to reuse an inode, which it does only for a program that removes files. The new rule for pids found a sixth: a console forgot the pid of a joiner that
was reported before its join was decided.

Rollbacks across spawns broke no rule. Two jobs stood still, but that was the check's own error: it waited for steps inside a cut while the client spawned into the abandoned domain, and the manual lets a spawn wait a cut out.
Telling the client to spawn at home did not cure that, since a snapshot can hold a spawn that has already been asked for.

One forgery needed a mover to write a record inside a cut, and failed once on a busy machine, where the mover sat in a call throughout. It now forges that record too.

## The run on 75feef8

This was a debug build of 75feef8. All six runs went side by side, on 32 cores that other tests kept at a load of 30 to 140. None was repeated.

| Seed | Options | Jobs | Faults | Resizes done | Rollbacks | Messages | Verdict |
|---|---|---|---|---|---|---|---|
| 0 | `--seconds 420` | 6 | 117 | 56 | 13 | 595,783 | **Job 5 broke a rule**, 5 times |
| 1 | The same | 6 | 106 | 60 | 14 | 512,789 | Clean |
| 2 | The same | 6 | 110 | 58 | 14 | 513,055 | **Job 1 broke that rule**, once |
| 3 | The same | 6 | 98 | 43 | 13 | 478,957 | Clean |
| 7 | `--kind recovering --seconds 300` | 3 | 53 | 18 | 13 | 246,639 | Clean |
| 11 | `--seconds 0 --job-seconds 10` | 1 | 6 | 10 | 0 | 22,021 | Clean |
| All | | 28 | 490 | 245 | 67 | 2,369,244 | 26 jobs clean |

There were 6 deaths. Of the messages, 3,189 came back and 8,742 were sent into a cut. Seeds 7 and 11 had shown the race for a file, and no longer did.

Both failures had one cause. A node was paused between a rank's `mkdir` and `rmdir` in a scratch directory that all nodes shared. The node was given up, and the
rank, replayed elsewhere, got `EEXIST` from that `mkdir`. A lost node's leftovers were set aside only if they were regular files. A ten-line program repeats it
without any race. The rule was `only_a_remote_nodes_own_disk_is_read_only`, which was written for something else.

1c0b813 sets directories and links aside too, and that program then passed. So did the two jobs, once each, which proves little, since the pause must hit the instant.
Those runs were on 4ea1392, which also has three small changes to delivery and the loader. There, seeds 1 and 3 with `--seconds 60` and seed 11 as above were clean:
5 jobs, 78 faults, 41 resizes done, 9 rollbacks and 304,534 messages.

Small programs that try the manual's limits found three more differences after a move. A temporary file that a static command wrote is absent. `O_TMPFILE`, `mkfifo` and `setxattr` fail in
a served directory. And an append to the rank's own file in `/var/tmp` fails the job, with its cause. The first two are in the manual, but the job exits with 0.

## The runs up to ee89b14

These were debug builds, on 32 cores that other tests kept at a load of 5 to 500. Every finished job is counted.

| Build | Runs | Jobs | Faults | Resizes done | Rollbacks | Messages | Jobs that broke a rule |
|---|---|---|---|---|---|---|---|
| Before f0e00fb | Seeds 1 and 3, recovering; stopped after one job each | 2 | | | | | **2**: the temporary file with two names |
| The same, with no hard links in temporary trees | Seeds 1, 3, 5, and 6 with `--nodes 5` and parity groups | 6 | 100 | 39 | 24 | 762,164 | **3**: changed numbers; the deleted file; the check's own wait |
| About cbf94c5 | Seeds 2 (`--nodes 4`), 3 and 4 (`--nodes 8`), and CI's five jobs | 12 | 189 | 90 | 32 | 1,270,866 | **4**: the empty file; changed numbers; the deleted file; a pid |
| About 8d6d54c | Seeds 0 to 3 with `--seconds 600`, and 5 recovering with `--nodes 5` | 29 | 503 | 259 | 74 | 2,609,885 | **1**: the check's own wait |
| The same | CI's five jobs | 5 | 49 | 26 | 5 | 173,007 | **2**: a pid; a returned message without its tag |
| ee89b14 | Seed 0 with `--forge`, seed 11, seed 1's job 5, and seed 3's recovering job 1 | 4 | 57 | 28 | 9 | 341,887 | None |

The rollbacks took back 180 spawned children. The second case of changed numbers was not traced: it looked like the first, and its job passed on ee89b14.

The message without its tag did come back. But while its error handler ran, the library's other thread queued more errors, the handler's own `MPI_Error_class` reported 136 of them, and their texts replaced the
first. 5e0d14e reports none inside a handler; that was read, and not run by this check.

In one job a snapshot timed out near the end of a spawned world, and the ranks stood still for 15 s with no fault active. That breaks no promise, and its cause was not found.

## Trying the old test on the new code

Reading a changed test shows that it is weaker, but not whether that hides anything. So earlier versions of the changed tests were run on the code of ad6b080.

| Earlier test | Result | Outcome |
|---|---|---|
| Overload of links, relays or nodes, with no disruption and nothing sent again | Passed, although the test had been loosened | The strict form is back |
| A fivefold surge of mixed traffic, with the same bound | 8 disruptions, and 156 of 3 million datagrams sent again | That workload is no longer in the test |
| A relay at a twentieth of its speed delays no datagram by over 0.5 s | 1.6 s | That case is no longer in the test, and [the manual](../docs/internals/messages.md) states the limit |
| Idle senders give the pool back to one that needs it | Passed | The new form, with three senders, hides nothing |

## Messages with a dead end, and partitioned ones

The check first excused every message whose sender died, and every one whose receiver died after its sender had left. Two things can be asked of them. A send that completed across domains
was confirmed, so it must be received or named. And a leaver's completed sends to a rank that dies must be named. One aimed run holds some 8,000 of the first kind and 100 of the second, and no run broke either rule.

Partitioned receives cannot be cancelled, so both ends must agree on each message. They are therefore sent only where no death or time-out can come between the two: at every step of a calm job,
and once in a scene. A receive starts up to three steps late, which leaves some unmatched and some unseen at each leave.

The scene's first form showed nothing. The judge excuses a client that ends within 5 s of a kill on its node, and that took in the leaver and both survivors. Its forgeries gave this away.
