# Each new file in a subdirectory waits for home

- Status: fixed
- Test: `tests/bugs/files/served/each-new-file-in-a-subdirectory-waits-for-home`
- Rank: 2 (model-labelled)
- Kind: regression; a stall for each output file
- Takes: plain use in a cloud
- Promise: a cloud rank's create, write and close do not wait for home
- Shows: at a round trip of 200 ms, 40 of 40 new files in `output/` wait. In the job's own directory they do not.
- Found by: the lead (a model), in tracing why the reference cycle had become 25% slower than 0.4.0's

## Cause

Since `361bc280` the kernel keeps no directory's entry, so each path looks its directories up again. A new name wiped what the node knew of its directory, since the times had changed.
The next lookup of that directory therefore asked home. The answer showed a fresh change, which counted as news and voided the census of free names. That made two to four round trips a file.

## Fix

A change of names leaves an outline of the directory, which answers lookups for exactly as long as the knowledge would have. It never answers `stat`, and any other change drops it.

## What was tried

The first guess was that the cycle paid for the shortcuts that were taken out on purpose, and the manual said so. Timing each habit of the example alone, with 8 ranks at 200 ms, showed all equal to 0.4.0
but `--tile-files 4`: 45.8 s against 10.3 s. No test had seen it, as those that count round trips make their files at the top of the job's directory.

With the fix, daily output is 14 to 15% of the cycle's burst. It had been 36%, and is 12 to 13% in 0.4.0.
