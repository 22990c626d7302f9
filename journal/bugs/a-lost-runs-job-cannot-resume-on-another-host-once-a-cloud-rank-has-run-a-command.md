# A lost `run`'s job cannot resume on another host once a cloud rank has run a command

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-lost-runs-job-cannot-resume-on-another-host-once-a-cloud-rank-has-run-a-command`
- Rank: 2 (model-labelled)
- Group: consoles-own-disk
- Found by: a tester (a model)
- Promise: A lost `run` shelves the job, which resumes on other nodes, or detached.
- Shows: A cloud rank calls `system` after the snapshot, and the login node dies. `resume` on another machine, or `resume --detach`, exits with 1, since the loader, `libc.so.6` and `libgcc_s.so.1` have been "changed by another process". They have not. A job whose rank is at home resumes, and so does a detached job whose console is replaced.
- Cause: Not traced. It is probably that of [the detached resume](a-detached-resume-after-a-lost-resume-takes-the-c-library-for-a-changed-input.md), but needs only one fault and no earlier `resume`.
- Repeats: 3 of 3 at 40c9f99f; the control is right.

## The fix

The tester's guess held: the fix of that bug, `7814107d`, was made without this script, which then passed 3 of 3.
