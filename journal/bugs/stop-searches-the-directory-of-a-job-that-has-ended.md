# `stop` runs a cloud's command from the operator's `PATH` once the job has ended

- Status: fixed
- Test: `tests/bugs/security/clouds/stop-searches-the-directory-of-a-job-that-has-ended`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: The operator's start and stop commands use nothing from where clouds can write, or once could. A variable that ends in `PATH` loses its entries in such a directory (the old manual's `nodes.md`).
- The tester's cause: A directory gets its `.causeway-job-served` only if a command's own file lies in it (`with_commands` in crates/tools/cli/src/run/scope.rs). `search_paths` in crates/tools/cli/src/fleet/reach.rs knows no other directory of a job that has ended.
- The tester's idea for a fix: Also mark each directory that holds an entry of `run`'s own search paths, which are usually the operator's. Or give the commands only the search paths that the cluster file names.
This is `stop-command-searches-a-served-directory` by the road of `stop-command-uses-what-an-ended-jobs-cloud-wrote`. The script lies out of reach and calls `uname`.
A cloud rank has put one into the job's bin/, which the operator's `PATH` names. While the job runs, that entry is left out. After its end, which is when nodes are usually stopped, the cloud's file runs on the login host.
It showed in 2 of 2 runs, and the control is right. It is no regression: the build before (f683c38) and the last release have it too.

## The fix

Where the cluster file has a start or stop command, every directory that a job serves is marked before a cloud can write there. The mark first lay in the directory, [where ranks listed it](a-home-rank-lists-the-served-mark-among-its-inputs.md).

| Tried | Outcome |
|---|---|
| Marking the directories on `run`'s own search paths | Built and dropped: the shell that runs `stop` need not have `run`'s paths |
| Keeping the directories in the registrars' log | Not built: paths there would miss a rename, and nothing could clear one that the operator has checked |

A served directory that the job's user cannot write gets no mark, though a cloud may be able to write further down in it.
