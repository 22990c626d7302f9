# `stop` runs a script from a directory that a job serves with `--files`, so a cloud rank runs code at home as the operator

- Status: open
- Test: `tests/bugs/trust/stop-command-runs-from-a-served-directory`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (the stop script lies in a project directory that some job names with `--files`)
- Promise: S13, in its purpose (docs/nodes.md: such a command is not run "since a script may use the files beside it")
- Shows: the script reads `settings` from beside itself. A cloud rank appends a line to that file, and the operator stops another node. Expected: "will not run", as when the script is in the job's working directory. Got: the line runs on home-login.
- Repeats: 3 of 3 runs; the control (the directory is below the working directory) is right in 3 of 3.
- The tester's cause: crates/tools/cli/src/fleet/power.rs:176, `require_out_of_reach` (read). It knows only working and history directories, though the clouds can write in each `--files` directory just as well.
- The tester's idea for a fix: put the served directories into the job's specification, and check them too. `grow`'s start command uses the same test.
- Found by: the leads tester (a model)
