# No job runs where /var/tmp is noexec

- Status: fixed
- Test: `tests/bugs/sites/systems/no-job-runs-where-var-tmp-is-noexec`
- Found by: a reviewer (a model)
- Shows: every rank exited with 127. With only `/tmp` so, the restorer could not run, and `doctor` blamed the limit on namespaces.
- Fix: the library goes to the first of `/var/tmp`, `/tmp` and `~/.cache` that allows programs, and the restorer joins it if the state directory does not. An agent with no such place does not start, and says why.
- Not taken: a `memfd` needs no disk, but a rank's commands load the library by its path, on every node that the rank comes to. `/dev/shm` is hardened by the same benchmarks, and emptied at a logout.
- Left: a cloud's ranks see home's files below `~`, so its agents cannot install the library there unasked. They need the same `--library`, as the refusal of the move says.
