# Removing a large open input rules out a rollback, and nobody is told until a node is lost

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-removed-open-input-rules-out-a-rollback-with-no-word`
- Rank: 1 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: R1; a snapshot that is called safe can be restored
- Shows: a rank has 4 MiB of forcing open, and the user removes, moves or replaces it. `status` goes on showing a safe snapshot. At the next lost node three restarts fail, and the job ends.
- Found by: a reviewer (a model), in the README's limits

An image holds only small inputs, and names the others. The console's audit of the journal knew only the files that the job had changed.

A stopped rank now lists each open file that a rollback must find under its name, with its inode's number. That includes outputs that it has not written since, and Fortran's small inputs, which are open for writing.
Each node sends its list to the console before the snapshot is safe, and the console keeps it in the snapshot's interval, where a standby finds it too. The audit looks at each name that the job has not changed itself.
If one has gone, `run` says so and takes a new snapshot, which holds a removed file's content or a moved file's new name.

It costs a node with open files one more round trip to the console in each snapshot, while the ranks run, and the audit one look for each file.

| Option | Verdict |
|---|---|
| Link each into the journal | See [What a stopped rank needs](../what-a-stopped-rank-needs.md) |
| Each agent looks at its own ranks' files | A cloud would ask home about each file every few seconds, and cannot tell the job's own rename from the user's |
| Keep the lists in the transcript | A detached job would store 12,000 names for each snapshot, for good |

What is left:

- A node that is lost in the few seconds before the new snapshot ends the job, as does the loss of a whole cloud before home's copy is refreshed.
- A remote rank does not learn the new name of a file that another process has moved, so it has no snapshot until it closes that file. `run` says that too. The first form of the script had this case, and showed it.
- A file on a node's own disk is not watched.
