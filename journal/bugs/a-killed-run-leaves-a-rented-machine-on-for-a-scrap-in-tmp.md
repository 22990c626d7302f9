# A killed `run` leaves a rented machine on for a scrap in `/tmp`

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-killed-run-leaves-a-rented-machine-on-for-a-scrap-in-tmp`
- Rank: 2 (model-labelled)
- Group: last-copy
- Found by: a tester (a model)
- Promise: The old manual's `offers.md`: `supply` stops all machines that were started for the offer "when the offer or the job ends". The exception is for a machine with a last copy.
- Shows: A rank on a rented machine has one line in `/tmp`, which is in a safe snapshot. `run` is killed, and the job is kept. The machine stays on, as `NOT STOPPED`. The job is then resumed and finishes, and the file is at home, but `stop` still exits with 5 and says that the machine "has the only copy". Only deleting the instance on that machine frees it.
- Cause: `Temporary::await_console` refuses every delivery of a job that has lost its console, with `Refusal::Failed`. Since 1da43593, `Temporary::settle` notes the instance as undelivered for any such refusal, even if the job is kept with a snapshot. No `resume` or `cancel` takes the note back.
- Repeats: 2 of 2 at e469bb5b. The control, whose `run` gets `SIGTERM`, is right, and so is a build from before 1da43593.
- Fix: A machine is held only for a job that ran to its end, and only for files whose loss fails the job or whose first node, at home, has gone.
