# A lock file that ranks keep open on a shared scratch disk stops the job

- Status: fixed
- Test: `tests/moves/sharing.txt`, "a lock file that all keep open"
- Rank: 2 (model-labelled)
- Kind: the job is stopped where it ran before
- Takes: plain use. Home's nodes share `$TMPDIR`, one rank has moved, and ranks either keep one empty lock file there open (`w` or `a`), or one holds it through flock(1) for over 15 s (`WAY=command`), as around an unpacking or a compilation
- Promise: a moved job runs as if it had not moved. The old manual's `moving.md` says that a `flock` on a temporary file holds among all its copies. It also states the 15 s, but for staged inputs
- Shows: after 15 s, "a moved rank is stopped: it used .../lock", and status 137. Nobody ever writes a byte to the file
- Repeats: 4 of 4 (`w`, `a` twice, flock(1)); the control passes (1 of 1)
- The tester's cause: 03d27dbb. An open for writing, or with `O_CREAT`, makes the name twinned, and `await_turn` waits for every other descriptor to close. A lock file is open exactly while it is contended (read, not proved)
- The tester's idea for a fix: take no turns for twins that are all empty, and stop at the first write instead. Count `O_RDONLY|O_CREAT` as a read
- Regression: yes. 3256a696 ends with 0 (3 of 3), although its copies were locked apart. With both ranks from one node (`HOSTS=home-0`) both builds stop the job
- Found by: a review tester (a model)

## The fix

The tester's cause was right. Turns (crates/state/temporary/src/guard/turns.rs) now go by what a descriptor can do.

| Habit | Now |
|---|---|
| flock(1), which opens with `O_RDONLY` and `O_CREAT` | It counts as a read, and does not wait |
| An empty file that all keep open, for writing only | After 15 s the name is marked as *overlapped*, and such opens no longer wait. To read bytes from it, or to take a record lock on it, stops the job |
| Any file that is open while its holder has an exclusive `flock` | The others wait for up to 10 minutes |

| Way | Why not |
|---|---|
| Take no turns for any empty twins | A file that two ranks stage is empty at first. And with `O_RDWR` each would read its own bytes |
| Stop at the first write | A cloud rank's keeper sees no `write` |

- Other test: `parted_ranks_that_keep_one_file_open_neither_read_it_nor_lock_its_records`.
- Cost: one wait of 15 s for each such name. A cloud rank's keeper now sees its record locks, as a home rank's does.
- Left: [a lock file that is kept open for reading too](a-lock-file-that-parted-ranks-keep-open-for-reading-and-writing-stops-the-job.md).
- Left: a log that parted ranks keep open, and that none reads, no longer stops the job. The cloud's lines stay on its node, like its other temporary files.
- Unexplained: in a trial a home rank held the lock through flock(1), and a cloud rank expected `flock -n` to fail. Once in about 140 runs, under heavy load, the job exited with 1.
  Its output was not kept, so two holders are not ruled out. That trial is not among the tests, and `WAY=command` is run only by hand.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
