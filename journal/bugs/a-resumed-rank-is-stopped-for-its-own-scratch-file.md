# A moved rank with a scratch file is killed after `resume`, for a change that Causeway made itself

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-resumed-rank-is-stopped-for-its-own-scratch-file`
- Rank: 1 (model-labelled)
- Group: custody
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: A directory may be moved, and resumes on other nodes, under empty registrars, or detached, with the first run's options. Temporary files that a rank or command wrote follow it, with mode, times, attributes, holes, links and inode number. A script's change to a temporary file that a moved rank uses stops the job before its next image or exit counts.
- Shows: Status 137, "another process has changed or removed" the file, though none has. The directory is then deleted. The load met this in 2 of 15 jobs.
- The tester's cause: `suspend` delivers the file to its first node, which breaks its seal. temporary/src/journal.rs:329-333 then deletes the `unsealed` marks, so originals.rs:63 blames an outsider (read).
- The tester's remedy: Keep all of a kept job's store, and deliver files only when a job really ends.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a kept job left its records, but not the marks of the seals that its own delivery had broken
- Fix: it leaves both
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees
