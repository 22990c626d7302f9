# Small hosts' scraps of one name leave a rented machine on

- Status: fixed
- Test: `tests/bugs/operations/fleet/small-hosts-scraps-of-one-name-leave-a-rented-machine-on`
- Rank: 2 (model-labelled)
- Group: last-copy
- Found by: a tester (a model)
- Promise: The old manual's `offers.md`: `supply` stops all machines that were started for the offer "when the offer or the job ends". The old manual's `hosts.md` gives each small host its own temporary directories. The old manual's `moving.md` allows what happens, so this is a judgement of that rule.
- Shows: With `--ranks-per-host 1`, each rank leaves a line in its own `/tmp/scrap`. The job bursts and exits with 0, with no fault. Every rented machine that had a rank stays on. `drain` of the home node exits with 4 and says that "jobs still hold" it, though none does. Someone must delete the instance on each node, after every such job.
- Cause: Only one of a node's small hosts can deliver a name, and the others get `Refusal::Taken`, which is no loss for them. Since 1da43593, `Temporary::settle` notes the instance as undelivered all the same, if the host began at home.
- Repeats: 2 of 2 at e469bb5b. The control, whose files have different names, is right, and so is a build from before 1da43593.
- Fix: A machine is held only for a job that ran to its end, and only for files whose loss fails the job or whose first node, at home, has gone.
