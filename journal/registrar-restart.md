# A restarted registrar adopts the most recent log before it rejoins Raft

## The problem

Raft assumes that a disk never forgets. An operator who restores a virtual machine, or replaces it under the
same name, breaks that without any sign. Then a decision that two registrars held is held by one, and the two
that lack it can elect a leader: a moved rank's other copy would be told to run.

## The library

raft-rs, over openraft. It has no tasks, sockets or clock, so the simulator runs the very registrar that
ships, with its file format on a failing disk. openraft brings its own runtime; it was not tried. Two costs:
raft-rs draws its election time-out from a global generator, so each registrar gets a fixed one, 250 ms longer
than the one before it; and it brings protobuf.

## Options

These were reasoned about. Only the last was built.

| Option | Why not |
|---|---|
| Detect a wiped disk by a marker file | An old disk has the marker |
| Rejoin as a learner under a new id, by a membership change | Needs a leader, so it does not cover all restarting at once, and the first start stays a special case |
| Stay in Raft, and only withhold votes | A leader that remembers how far this follower had got sends a commit index past the end of its log, which raft-rs treats as fatal |
| Before joining Raft, ask the others for their whole logs | Chosen |

## What was chosen

As in Viewstamped Replication's recovery, it asks under a fresh nonce, and needs answers from all the others,
or from a leader and a majority that does not count itself. It takes the most recent log and the highest term,
and marks that term's vote as spent. The first start is the case in which every log is empty, and a disk that
fails a write sends its registrar down the same path, so neither has code of its own.

A whole log is sent, not a difference: it is bounded at some tens of megabytes, and usually kilobytes.

The cost is availability. Of three, one that restarts needs both others, so with one dead a second restart
stops resizes until the first is back. The design asks for that, and jobs run on meanwhile.

With five, one hole is closed by time and not by proof. A candidate that does not answer may hold a vote that
the asker has forgotten. So a leader's majority counts only when asked 4 s after the restart, which is longer
than an election, and a candidate that finds it was paused stands down. With three this path is never taken.

## Evidence

With the rule switched off (the planted bug `TrustOwnDisk`), the simulator failed within its first 70 seeds. With it, the
sweeps in [the simulator's page](../tests/simulator.md) have registrars return with empty and old disks
throughout. A lab of 14 hosts is up, with a leader, in 0.85 s (one run, shared machine).

Agents are the second line: each keeps a mark of every job's log on disk, and refuses a log that lacks it.

## A lone registrar with a damaged log

The reader stops at the first frame whose checksum fails. With several registrars that is just an old disk, and the others supply
the rest. A lone registrar has nobody to ask, so damage in the middle would silently undo decisions that it had announced.

| Option | Verdict |
|---|---|
| Refuse any damage | Every power cut in mid-write would need an operator |
| Go on, and let the agents' marks catch it | The first write replaces the file, and with it what could have been repaired |
| **Refuse if a whole frame ends the file after the damage** | Chosen. Each write is synced before the next, so a torn one is the last |

Damage to the last write alone looks like a torn write, and is dropped. The agents' marks remain for that.

## Read against raft-rs's documentation

The order in each `Ready` holds: the snapshot, entries and hard state are synced before any message leaves, entries are
applied only after that, and the log is compacted only up to what is applied. Two things did not hold, and were changed:

- A new state folder's own name was never synced, so a power loss just after the first start could have lost the whole log.
- Compaction ran only when a job's record was applied. An idle cluster gains an empty entry at each election, and never dropped them.
