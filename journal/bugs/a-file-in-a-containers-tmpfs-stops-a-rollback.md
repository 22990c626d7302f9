# A file in a container's tmpfs stops a rollback

- Status: fixed
- Test: `tests/bugs/rollback/a-file-in-a-containers-tmpfs-stops-a-rollback`
- Found by: a tester (a model)
- Promise: a container's own tmpfs may hold 1 MiB of closed files, and a safe snapshot outlives a node.
- Shows: The rollback is refused, since "another process writes there too". So is `resume`, also with `--feed`.
- Cause: The journal records the write, and looks for its path outside the container.
- Fix: The keeper passes over calls on what only the container has. A snapshot holds that whole.
- Repeats: 2 of 2 runs; the control is right.
