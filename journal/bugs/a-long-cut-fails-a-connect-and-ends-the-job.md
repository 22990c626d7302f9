# A cut of over three minutes during `MPI_Comm_connect` ends the job, and blames the server

- Status: fixed
- Test: `tests/bugs/mpi/network/a-long-cut-fails-a-connect-and-ends-the-job`
- Rank: 2 (model-labelled)
- Group: waits
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A cut-off domain, or one without relays, is awaited without limit and loses no node; `cancel --force` closes the job without it. Once any fault ends, the job goes on and can be resized. All spawned children start or none; an unaccepted connect fails after 180 s, one to a closed port or other job at once.
- Shows: The server waits in `MPI_Comm_accept` throughout. The job ends with 38, "nobody accepted in 180 s". Due: they meet when the cut heals.
- The tester's cause: mpi/src/dynamic/port.rs:140 counts its patience from the knock's posting, through the cut.
- The tester's remedy: Count only the time in which the port's owner has the knock and can be reached.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

- Cause: as the tester read.
- Fix: its patience does not count the time of a cut.
