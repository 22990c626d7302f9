# A lock file that ranks keep open on a shared scratch disk stops the job

- Status: open
- Test: `tests/bugs/moves/a-lock-file-that-ranks-keep-open-on-a-shared-scratch-disk-stops-the-job`
- Rank: 2 (model-labelled)
- Kind: the job is stopped where it ran before
- Takes: plain use. Home's nodes share `$TMPDIR`, one rank has moved, and ranks either keep one empty lock file there open (`w` or `a`), or one holds it through flock(1) for over 15 s (`WAY=command`), as around an unpacking or a compilation
- Promise: a moved job runs as if it had not moved. docs/moving.md says that a `flock` on a temporary file holds among all its copies. It also states the 15 s, but for staged inputs
- Shows: after 15 s, "a moved rank is stopped: it used .../lock", and status 137. Nobody ever writes a byte to the file
- Repeats: 4 of 4 (`w`, `a` twice, flock(1)); the control passes (1 of 1)
- The tester's cause: 03d27dbb. An open for writing, or with `O_CREAT`, makes the name twinned, and `await_turn` waits for every other descriptor to close. A lock file is open exactly while it is contended (read, not proved)
- The tester's idea for a fix: take no turns for twins that are all empty, and stop at the first write instead. Count `O_RDONLY|O_CREAT` as a read
- Regression: yes. 3256a696 ends with 0 (3 of 3), although its copies were locked apart. With both ranks from one node (`HOSTS=home-0`) both builds stop the job
- Found by: a review tester (a model)
