# A home rank lists the served mark among its inputs

- Status: fixed
- Test: `tests/bugs/files/served/a-home-rank-lists-the-served-mark-among-its-inputs`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: plain use, at a site with a start or stop command
- Promise: a rank finds what it would in an undisturbed run
- Shows: a rank at home lists `.causeway-job-served` in its input directory, and so does every later program.
- Found by: a review tester (a model). A fixer wrote the script again.
- Regression: yes, from 4f3dbc0b, which [marked every served directory](stop-searches-the-directory-of-a-job-that-has-ended.md). 3256a69 is right.

## The fix

The marks lie in `~/.causeway/served` and in `credentials/.served` beside the cluster file, neither of which a cloud can reach (crates/tools/cli/src/fleet/reach/marks.rs).
Each is named for its directory's inode and time of birth, so it outlasts a rename. As in 3256a69, a directory that holds a command's own file has its mark inside; that command is refused while the job runs anyway.

Rejected: an extended attribute. NFS 3 has none, and clouds, rollbacks and `cp -a` would each have to be kept from it.

Cost: a mark is missed by an operator who shares neither place with the job's console, and after a rename on a file system with no times of birth. A console that can write neither place says so.
