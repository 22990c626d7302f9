# A keeper brings back a list of changed files that it has given up

- Status: fixed
- Test: `cargo nextest run -p causeway-keeper a_list_that_is_given_up_during_a_call_stays_so`
- Rank: 3 (model-labelled)
- Found by: a reader of the code (a model)
- Promise: What the system does not know, it does not answer.
- Shows: only in the test. A keeper gives the list for `slurm.sbatch` up if its rank does not seem to be watched. If it was noting a call at that moment, the list came back and was later told as complete.
- Cause: the watching thread took the list out of its lock while it looked at the disk, and then put it back.
- Fix: it finds a call's names first, and adds them under one lock. The main thread still never waits for a file system.

On a real node that needs a rank whose calls are shown although `/proc` counts no new filter for it, which no lab was seen to have.
