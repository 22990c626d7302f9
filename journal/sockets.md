# Carrying sockets

## The problem

Any socket that was no private pair refused moves and snapshots, so one lost cloud node ended the job. Testers (models) showed it with a UDP socket that was never used, and with one `getpwuid` under SSSD,
which leaves a connection and a mapped cache for good, in a shell too.

## Options

2b934b00 had built the first three rows. Its rules were read again for what they changed in silence.

| Kind | 2b934b00 | Now |
|---|---|---|
| Unused | Made anew | The same |
| A listener, or a port for datagrams | Bound again under `--may-repeat`; what waited was dropped | Refused while anything waits. The port must be free: with `SO_REUSEPORT` the copy would have taken a stranger's callers |
| Any connection | Came back reset under `--may-repeat` | Refused. Users gave that option to allow a repeat, and a program that ignores errors would lose its output |
| TCP repair | Not built | It needs privileges and the old address |
| A tunnel to the first node | Not built | It would hold that node, and no rollback can take bytes back |

**Listeners need the option.** In 2b934b00 they first moved freely, and a neighbour's call on loopback was then refused. Asking only those on loopback was the next wrong guess: one on every address has the same callers.

**Options.** No call lists a socket's, so each number below 128 of five levels is read, and compared with a new socket's. Known ones are carried, and any other difference refuses. Three unexpected numbers differ for every listener
(`IP_PROTOCOL`, `TCP_ZEROCOPY_RECEIVE`, `TCP_AO_REPAIR`), so a later kernel may add a needless refusal. A multicast group cannot be read back at all, and 2b934b00 lost it. It shows in the memory that `SO_MEMINFO` counts for options.

**SSSD's connection comes back reset,** and not merely closed: its client repeats a request only for the first. Its cache comes back as a file with no name, for which the client opens the new node's. The mapping travels as bytes, since a thread may be inside a look-up.
2b934b00 copied nscd's mapping too. That was left out, since nothing would tell its client that the copy is stale.

**Who checks the allowance.** 2b934b00 sent the values of `--may-repeat` to the rank as it stopped, which a kept job's older library would have misread. Now the stopped rank lists its ports in its inventory, and the agent judges.

## A second reading

A tester (a model) showed two faults on a lab.

| Fault | Seen | Now |
|---|---|---|
| SSSD keeps the place of a `getpwent` listing with the connection | With SSSD 2.8's client and a stand-in daemon, four users came as `u0 u1`, a move, and `u0 u1 u2` | The library notes listings, and one that is unfinished refuses a copy of that connection. Its last entry or `endpwent` ends that. Skipping ahead on the new node was rejected, since that may list in another order |
| A listener without `SO_REUSEADDR` had closed a connection | Its port was in `TIME_WAIT`, so the rollback for another node's loss failed, and the job was kept | The copy waits while all of the port's sockets belong to no process. Binding with the option would not help: the closed socket needs it too. A move back to that node waits likewise, up to a minute |

Non-blocking flags, epoll registrations and the system's log were right, and now have tests. A netlink socket is as firm an obstacle as the unused one was, so the tests that hold one claim the same.

## Limits

- The real client library was tried against a stand-in for the daemon. A real SSSD 2.8 was tried only with 2b934b00.
