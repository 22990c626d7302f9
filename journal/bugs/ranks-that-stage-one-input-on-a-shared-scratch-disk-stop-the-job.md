# Ranks that stage one input on a shared scratch disk stop the job

- Status: fixed
- Test: `tests/bugs/files/temporary/ranks-that-stage-one-input-on-a-shared-scratch-disk-stop-the-job`
- Rank: 2 (model-labelled)
- Kind: a false stop of the job
- Takes: plain use, and a move
- Promise: a running job grows and shrinks with no change to its code
- Shows: home's nodes share `$TMPDIR`, and a rank has left it. Each rank copies an input there under one name, always or unless it is there, and reads it. The second was stopped.
- Cause: such ranks count as former neighbours, among whom a name has one writer, and no other node may open it.
- Regression: yes, of [the fix for an unseen write](a-write-is-unseen-on-the-shared-scratch-disk-that-its-rank-has-left.md). Before it, each rank had a copy and knew of no other.
- Found by: a tester (a model). A fixer (a model) wrote the script.

## The fix

On a shared disk a name may have a *twin* on each node (crates/state/temporary/src/guard/twins.rs). A mark on those nodes makes each writer ask at each use, also about its own file.

| A call | What happens |
|---|---|
| Opens the file | It waits while another node has its twin open, unless both only read |
| Empties or replaces it | It runs |
| Reads a twin that was written on this node | All twins must be equal by digest, or the job stops. They then get one time, so their ranks can come together |
| Reads it on any other node | The keeper fetches a replica from a writer |
| `stat` | It describes the twin with the latest time |

| Way | Why not |
|---|---|
| Undo that fix | Its bug was a silent wrong answer |
| Let each writer keep its file, unchecked | The first would read its own bytes after the second had changed them |
| Hand the file to the last writer | The first may be opening it at that moment, with no question, and its writes would be lost |

The first version took `cp`'s `O_PATH` probe of its target for a read, and stopped a job that staged a new input over an old one.

- Other test: `ranks_of_a_shared_disk_do_not_read_a_staged_file_that_another_has_changed`.
- Cost: each use of such a name asks every node that has it, and writers on different nodes follow each other by up to 2 s. That was not measured beyond three nodes, and will be slow with hundreds.
  After a move, the first use of each file that the rank has brought from that disk costs a round trip, and waits through a cut.
- Left, by reading: the job still stops if a twin that is no lock file stays open and unchanged for 15 s while another rank waits, if two nodes make the name exclusively at once, as two `cp` may, or if the file to fetch is private or holds a key.
  A descriptor on a home node that has written nothing under the name is not seen, and nor is one that is opened in the instant in which the name is first marked.
