# A temporary file that a command wrote does not follow its rank if the command was given an environment of its own

- Status: open
- Test: `tests/bugs/files/temporary/file-of-a-command-with-its-own-environment-stays-behind`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (`env -i` or `subprocess.run(env={...})` before the rank's first move or snapshot; the file is private, large or in /tmp)
- Promise: V13 (X24 excepts only statically linked commands)
- Shows: the rank should read what its `sort` wrote. The move says done, and the job is then killed (137): it used a file "which stayed on a node that it has left".
- Repeats: 3 of 3 runs; the control (the same move, with the environment passed on) 0 of 3
- The tester's cause: before the first watch, a command's files are known only through the preloaded library and its variables, and crates/library/interpose/src/exec.rs:71 adds neither to an environment that lacks the ticket (read).
- The tester's idea for a fix: add the library and the ledger's variables there too, or begin the watch at a rank's first command. Files that `posix_spawn`'s own actions open should be missed alike.
- Found by: the moves tester (a model)

## Still open

Not fixed. The job stops with the file's name, so nothing is wrong silently. Beginning the watch at a rank's first command would cure it, but the filter cannot be taken off: every job that runs a command would pay for it, and lose set-user-id commands, also if it never moves. Adding the library to an emptied environment would change what `env -i` shows. [Narrower ways](file-that-a-static-command-wrote-stays-behind.md) would guess. The files of `posix_spawn`'s actions [now follow](file-that-posix-spawn-opened-stays-behind.md).

Watching only such a command was weighed, and not built. The keeper would need a second listener, and a job that never moves would be stopped if the command ran a set-user-id helper, as container tools do.

Adding the library was tried, by a wrapper that put `LD_PRELOAD` and the ledger's variables into the emptied environment. The file then followed, in one run. The library could hide those as it loads. But a user
empties the environment to be rid of preloads, as for a container or another MPI, and jobs that never move would lose that too. So it was not built in.
