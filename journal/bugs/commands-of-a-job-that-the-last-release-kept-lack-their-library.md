# On a node that never had 953f10fe's library, each command of a job that it kept runs without the library, and prints the loader's error

- Status: fixed
- Test: `tests/bugs/sites/upgrades/commands-of-a-job-that-the-last-release-kept-lack-their-library`
- Rank: 2 (model-labelled)
- Group: lineage
- Found by: a tester (a model)
- Promise: CHANGELOG.md: "Jobs that 953f10fe has kept can be resumed". The old manual's `deployment.md`: a rank's commands load the library from its first node's path, "so a target installs it there too or refuses the move".
- Shows: `expr 6 \* 7 >answer 2>&1` writes "ERROR: ld.so: object ... cannot be preloaded" before its answer, and the job succeeds. Every new cloud machine is such a node. Needs 953f10fe in `$OLD`.
- Cause: The rank's `LD_PRELOAD` names the old library's hash, and an agent installs only its own (read). All that the library does for a command is missing too.
- Repeats: 2 of 2 at 85f2a334; the control is right, and so is 953f10fe alone.
- Fix: before a restored rank runs, its agent reads the rank's `LD_PRELOAD`. If that names a library which the agent's `--library` lacks, the agent installs its own there.
- Not chosen: a link to its own. An agent of the earlier release would write through that.
- What is left: nothing is installed if the rank's first node had another `--library`.
