# A job kept under the agents' own account cannot resume under Slurm

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-job-that-was-kept-under-the-packaged-agents-cannot-resume-under-slurm`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: plain use
- Promise: A directory may be moved, and resumes on other nodes, under empty registrars, or detached, with the first run's options.
- Shows: on the same nodes every rank is refused: `/var/tmp/causeway-61002 belongs to another user`. The advice, to remove it or set `--library`, is beyond the user
- The tester's cause: images hold the first agent's library path, and crates/daemons/agent/src/job/setup/surroundings.rs:74 must own that
- The tester's remedy: show the library at that path in the rank's own mounts
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a rank's commands name its first agent's library directory, which is closed to another account's agent
- Fix: a restored rank sees its agent's library in place of each other account's default directory, in mounts of its own. That needs user namespaces
