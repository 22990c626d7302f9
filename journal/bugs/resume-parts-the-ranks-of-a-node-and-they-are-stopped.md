# A plain `resume` parts ranks that `run --ppn` had put together, and the job is then stopped and lost

- Status: fixed
- Test: `tests/bugs/recovery/kept/resume-parts-the-ranks-of-a-node-and-they-are-stopped`
- Rank: 1 (model-labelled)
- Group: ending
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: A directory may be moved, and resumes on other nodes, under empty registrars, or detached, with the first run's options. A fixed-size job that loses a node rolls back, and ends with the bits, files and output of an undisturbed run.
- Shows: Neighbours pass a file through `/tmp`. Resumed as `run` advises, they land on two nodes and are killed (137), and the directory is deleted.
- The tester's cause: console/src/kept/resuming.rs:131 replaces the first placement with `resume`'s, even if that is empty. The guard's stop keeps no snapshot.
- The tester's remedy: With no placement given, keep each host's ranks on one node. Shelve a job that a guard stops.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: A guard's kill counted as the program's failure.
- Fix: The job is kept, and `resume --ppn 2` runs it on. Placement is still `resume`'s own. See [the design](../endings.md).
