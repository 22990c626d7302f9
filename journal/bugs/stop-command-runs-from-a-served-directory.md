# `stop` runs a script from a directory that a job serves with `--files`, so a cloud rank runs code at home as the operator

- Status: fixed
- Test: `tests/bugs/security/clouds/stop-command-runs-from-a-served-directory`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (the stop script lies in a project directory that some job names with `--files`)
- Promise: S13, in its purpose (the old manual's `nodes.md`: such a command is not run "since a script may use the files beside it")
- Shows: the script reads `settings` from beside itself. A cloud rank appends a line to that file, and the operator stops another node. Expected: "will not run", as when the script is in the job's working directory. Got: the line runs on home-login.
- Repeats: 3 of 3 runs; the control (the directory is below the working directory) is right in 3 of 3.
- The tester's cause: crates/tools/cli/src/fleet/power.rs:176, `require_out_of_reach` (read). It knows only working and history directories, though the clouds can write in each `--files` directory just as well.
- The tester's idea for a fix: put the served directories into the job's specification, and check them too. `grow`'s start command uses the same test.
- Found by: the leads tester (a model)

## Fix

The cause was as read. Before a start or stop command runs, each job's console is asked for its directories, and with no answer from a running job the command is not run
(crates/tools/cli/src/fleet/reach.rs). Directories are compared by device and inode, for the file and for each link on the way to it. The old check missed a link in the
middle of a chain, and a second mount of the directory. The job's specification, the tester's idea, would have needed a new format of the log.
[The decisions](../clouds-code-at-home.md).

- Cost: one round trip at home for each start or stop. A silent console delays it until the console is replaced or its job is ending, and for 60 s at most.
- Other tests: `a_command_is_refused_if_any_link_on_its_way_is_served_or_was`, and the two siblings
  [after the job](stop-command-uses-what-an-ended-jobs-cloud-wrote.md) and [through `PATH`](stop-command-searches-a-served-directory.md).
