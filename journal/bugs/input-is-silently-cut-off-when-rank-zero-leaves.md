# When rank 0 leaves, the rest of standard input is dropped, and the job ends early with status 0

- Status: fixed
- Test: `tests/bugs/mpi/elastic/input-is-silently-cut-off-when-rank-zero-leaves`
- Rank: 1 (model-labelled)
- Kind: false success
- Takes: plain use
- Promise: E7, with the old manual's `commands.md` ("Standard input goes to the first rank"); V10 promises the same of a move
- Shows: rank 0 reads one unbuffered record a step, and `leave JOB 0` makes another rank the first. Expected that rank to read on, or the leave to be refused. Got the end of input at once: the job handled about 15 of its 500 records, and gave 0 with no word.
- Repeats: 3 of 3; the control (rank 1 leaves) is right 3 of 3.
- The tester's cause: crates/daemons/agent/src/job/launch.rs:52 (read). Only member 0 is given the console's input. Every other rank has an empty one from its start, and nothing hands it on.
- The tester's idea for a fix: give every rank of an elastic job a pipe, and feed the first rank's from where the leaver stopped (`InputFrom` does that for a move); or refuse to remove a rank that is reading unfinished input. A death of rank 0 has the same effect.
- Found by: the elastic tester (a model)

## The fix

The keeper says when its rank has been given any input, and that rank's node then refuses its leave. Handing the rest on would lose what the program's own buffers have read ahead, and for the same reason
an input that has reached its end is no proof. Cost: a job that reads a namelist from standard input keeps its first rank. Input that first arrives after rank 0 has left, or the rest after its death, still goes nowhere.
