# A job kept under the agents' own account cannot resume under Slurm

- Status: open
- Test: `tests/bugs/accounts/a-job-that-was-kept-under-the-packaged-agents-cannot-resume-under-slurm`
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
