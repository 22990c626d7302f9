# A container that mounts in a served directory hangs its agent

- Status: fixed
- Test: `tests/bugs/moves/a-container-that-mounts-in-a-served-directory-hangs-its-agent`
- Found by: a tester (a model)
- Promise: a rank keeps its container in a move.
- Shows: The move is done, the next snapshot never ends, and the node is given up. A thread of the agent waits in `statx` on the served mount. Charliecloud, with its image in the job's directory, stalled alike in one run.
- Cause: The agent examines the container on the thread that must serve that mount.
- Fix: Another thread examines it.
- Repeats: 2 of 2 runs; the control is right.
