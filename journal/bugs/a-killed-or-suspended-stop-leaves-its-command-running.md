# A `stop` that is killed or suspended leaves its stop command running with no limit

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-killed-or-suspended-stop-leaves-its-command-running`
- Rank: 2 (model-labelled)
- Found by: a fixer (a model), looking for siblings of `an-interrupted-stop-leaves-its-command-running`
- Promise: A command that runs out of time is killed with its process group.

After `SIGKILL`, or Ctrl-Z, nothing held the command's limit, so it could switch a node off at any later time. The cause and the fix are on
[the sibling's page](an-interrupted-stop-leaves-its-command-running.md).
