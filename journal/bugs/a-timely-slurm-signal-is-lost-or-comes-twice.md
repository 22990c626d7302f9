# A guard: Slurm's signal comes once if it reaches the node first, or only `run`

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-timely-slurm-signal-is-lost-or-comes-twice`

No such bug was seen. This is the control of [the late signal's script](a-slurm-signal-that-is-late-on-a-node-comes-twice.md), which is expected to fail and so would hide one.
