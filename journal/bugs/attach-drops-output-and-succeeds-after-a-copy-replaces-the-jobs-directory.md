# `attach` drops output and succeeds after a copy replaces the job's directory

- Status: fixed
- Test: `tests/bugs/operations/jobs/attach-drops-output-and-succeeds-after-a-copy-replaces-the-jobs-directory`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: `attach` "prints all output so far, follows the job, and exits with its status", and "exits with 1 if it cannot read or write the output".
- The tester's cause: A standby now writes through a descriptor of the old spool, but `spool_for_others` (crates/tools/cli/src/run/daemon.rs) names the first path whenever anything is there. So `attach` and new standbys get the stale copy. `attach` (attach.rs) finds no exit entry, gives up after 15 s, and takes the copy's `input` to mean that the consoles were lost. It then returns the job's 0 with no word.
- The tester's idea for a fix: Keep the first path only if it has the descriptor's device and inode. Have `attach` say "cut short" and exit with 1 whenever a job that succeeded has no exit entry in the spool.
While a detached job runs, its directory is set aside and a copy takes its name (`mv trial trial.old; cp -a trial.old trial`). The console's node is drained.
`attach` prints only what the copy held, and exits with 0.
This is a regression from 1fe4cde9: the script is right on the build before it and on the last release, where the standby went on in the copy. It showed in 2 of 2 runs, and the control is right.
Without the drain, this build and the last release are both wrong. The second half of the fix covers that too.

## The fix

Both halves were as read. A console names the first path only if that is still the directory it writes in. And `attach` says that the output is cut short, and exits with at least 1, whenever the spool has no last entry, finished or not.
