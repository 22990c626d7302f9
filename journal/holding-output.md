# Holding output

## The problem

After a rollback the ranks write again what they wrote since the snapshot, but not the same lines. [Matching the two by their words](matching-replayed-output.md) grew to 1,090 lines,
and twelve bugs were filed against it. Each fix for a lost result doubled some log, and the other way round. Two stayed open, since that page proves that no rule can decide:
`task 1 after 3 s` followed by `task 2 after 1 s` looks just like a step and its second version.

## Options

| Option | Verdict |
|---|---|
| More rules about words | Each was defeated by the next program |
| Skip as many bytes as were printed | A replayed time has another length, so lines are spliced. A farm loses results |
| Always print all again below a marker | Loses nothing, but every reader must know of markers, and a program that repeats itself would come twice |
| Hold every stream | A person at a terminal would wait 15 to 150 s for a line, and for an error |
| Cut a file back, hold a pipe, and mark the rest | Chosen. Each is exact, and none reads a word |

A pipe that standard error shares is read by a person or goes to a log, so it is not held. Its marker counts the lines that it withdraws, so that a program can still get the surviving
timeline from it. The independent check does that.

## What followed from it

| Question | Answer | Tried or rejected |
|---|---|---|
| Where does the hold stand? | Before lines are split and compared, with the marks in its queue. A rollback to the safe snapshot then drops the queue, and one to home's copy is the terminal's case | Holding whole lines needs a second set of marks for unfinished ones |
| How is memory bounded? | 16 MiB, and the rest in nameless files, by the code that keeps standard input. If the disk is full too, lines go early | Back-pressure would deadlock: a snapshot waits until the ranks' output is confirmed |
| What if lines went early, or home's copy is older? | A marker, and status 1 if any differed | A program that repeats itself still gets 0 |
| Is a file with `2>&1` cut? | Yes, since that is a batch job's usual log. Causeway's notices since the snapshot are written again | It was matched before, which left both versions in it |
| Does a rank wait for input? | Its keeper reads `/proc` five times a second, for `read`, `poll`, `select` and `epoll` on that pipe | The console's own pending read proves nothing: the keeper fetches ahead, so under `ssh` or at a terminal one is always pending, and snapshots would never stop |
| What if that snapshot cannot be taken? | After three tries the lines go early | The dialogue would hang, as after `MPI_Finalize` |
| What if a line's hash was forgotten? | It counts as different | It was skipped by its count, which is a guess |

## Lines that home's copy passes

A pipe cannot take a line back. If a line has gone out, its whole cloud is lost, and the replay from home's copy prints another, no sequel makes the stream that of one run. So one of three things must give:

| Way | Price |
|---|---|
| Hold each line until home's copy covers it | That copy may be an hour old. A dialogue would send every image across the link for each answer |
| Refuse the rollback | The job is lost, though most programs repeat themselves and lose nothing |
| Compare the replay, and on a difference print a marker and exit with 1 | Chosen. No reader is told that a mixed stream is a success |

## Wrong guesses

- That the held lines could be released whenever their snapshot was no longer needed. The log drops the safe snapshot as a rollback to home's copy begins, so that would have printed the very lines
  which were about to be undone. The property now requires that a rollback prints nothing.
- That one rank in a cloud would leave home's copy behind, for the test. A cloud with fewer than three of the job's nodes keeps its safe snapshot at home.

## Checks

`output/property.rs` runs 2,000 seeds of 150 random writes, snapshots, failed snapshots and rollbacks. After each step a held pipe must have exactly the lines of the safe snapshot.
At the end, a reader who obeys the markers must have each rank's surviving lines, in every mode. On a lab, the programs of the twelve bugs are rows of one script, which takes about a minute.

## What it costs

`model | tee log` is late by up to a snapshot's period during a burst. A rank that polls its input without ever sleeping on it is not seen to wait, and gets its answer at the next periodic snapshot.
Held lines that a rollback drops were never printed, and are not kept.
