# Held lines never come while no snapshot can be taken

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/held-lines-never-come-when-no-snapshot-can-be-taken`
- Kind: hang
- Found by: a tester (a model), within an hour of held output's first commit
- Shows: after `MPI_Finalize`, or while a rank has a command running, a pipe got nothing. A driver that answers a line with a file waited for good, and `| tee log` was silent for as long as snapshots failed.

Only a rank that waited on standard input had a way out. Now lines that have waited one and a half periods, and at least 20 s, take the same way: they bring a snapshot, and go without one if three are refused.
A fixed 20 s would have forced that period on every piped job, whatever its snapshots cost. The console does not know the automatic period, so it takes the longest that it has seen.
