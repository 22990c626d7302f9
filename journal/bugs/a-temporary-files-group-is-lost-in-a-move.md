# A temporary file's group is lost in a move from a cloud

- Status: open
- Test: `tests/bugs/trust/a-temporary-files-group-is-lost-in-a-move`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a project's file lies in a temporary directory during a move, and is then put back with its attributes)
- Promise: a job's files are those of a run at home, wherever its ranks were
- Shows: the copy has the user's own group, and the job exits with 0.
- Cause: in a cloud [only the rank's keeper knows the group](a-copy-from-scratch-or-the-system-loses-the-projects-group.md). By the code, another rank does not see it either, and a new file does not inherit it from a set-group-id directory.
- Found by: a fixer (a model), who fixed it for a rank that stays

## Why it is open

The target already gives a carried file its group. But the library reads that without its keeper (`lstat_unwatched` in checkpoint/src/temporary/saved.rs), and would have to ask it. That was not tried.
