# `mkdir` fails while a rank from another node removes its namesake

- Status: fixed
- Test: `tests/bugs/files/temporary/mkdir-fails-while-a-rank-from-another-node-removes-its-namesake`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: plain use (ranks that began on different nodes share one, and use one name in `$TMPDIR`)
- Promise: a moved rank finds everything as it was
- Shows: `mkdir` gave `EEXIST` for a directory that the rank did not have: 3 and 4 of 6,000 calls with e5adb7ec, and none of 12,000 with the fix.
- Found by: CI, where `ranks_that_a_move_brings_together_each_make_and_remove_a_directory_of_one_name` failed. Its output was cut from the log, so that this was its cause is inferred: on a loaded machine the test failed in this way once in 95 runs.

## The fix

- Cause: The keeper first saw that the name was there, and then asked whether it was a stranger's. If the stranger removed it in between, it was nobody else's, and so was taken for the rank's own.
- Fix: Both looks are made in the store's turn, which a removal also takes. A listing had the same gap, if the name went twice, and now looks until it has judged the file that is still there.
- Second cause: The test then failed once more, with `ENOTEMPTY`, and the script, now with a file in the directory, once listed a stranger's file in 7,200 rounds. An unfinished record describes the file that is born just after it.
  Its text and its age were read apart, and its keeper could complete it in between, so that the file had no author. A record that does not fit is now read again.
- Cost: Two more `flock` calls for a `mkdir` in a temporary directory, once ranks have moved.
- Not kept: Looking again, as a listing does. A directory that is remade within one step of the clock can have the same inode number and time of birth.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.
