# A temporary file's group is lost in a move from a cloud

- Status: fixed
- Test: `tests/bugs/security/users/a-temporary-files-group-is-lost-in-a-move`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a project's file lies in a temporary directory during a move, and is then put back with its attributes)
- Promise: a job's files are those of a run at home, wherever its ranks were
- Shows: the copy has the user's own group, and the job exits with 0.
- Cause: in a cloud [only the rank's keeper knows the group](a-copy-from-scratch-or-the-system-loses-the-projects-group.md). By the code, another rank does not see it either, and a new file does not inherit it from a set-group-id directory.
- Found by: a fixer (a model), who fixed it for a rank that stays

## The fix

- Cause: The library read a carried file's status without its keeper. And a rank that came back to a node found its file there and left it alone, so the new keeper never heard of the group.
- Fix: An image takes the group of each file, and of each directory that the rank has written, from a call that the keeper answers. A file that is found in place with the rank's own group gets the image's.
- Not kept: Giving the image's group to every file that is found in place. An image that lacks the project's group would take it from home's file.
- Cost: A call to the keeper for each of those files in an image.
- Left: (read) another rank does not see the group, and a new file does not inherit it.
