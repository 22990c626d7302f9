# `supply` switches off the only copy of a result whose first node was drained

- Status: fixed
- Test: `tests/bugs/operations/fleet/supply-switches-off-the-only-copy-of-a-result-whose-first-node-was-drained`
- Rank: 1 (model-labelled)
- Group: last-copy
- Found by: a tester (a model)
- Promise: The old manual's `moving.md`: a result that cannot reach its first node is kept, and `run` says where. CHANGELOG.md: no machine "is stopped with a job's last copy". The old manual's `nodes.md`: a drained node may be switched off.
- Shows: A rank moves to a rented machine. Its first node is drained and switched off, and the rank then writes a result in `/tmp`. The job exits with 0, and says that the file is "kept on east-0". Seconds later `supply` runs the stop command for east-0. The line also calls the first node "an unknown node".
- Cause: `Temporary::settle` leaves refused files in the instance and only tells `run`. Nothing holds the node for them, so `Supply::poll` stops it when the job ends. [The earlier fix](supply-switches-off-the-machine-that-keeps-a-finished-jobs-results.md) removed only the limit on size. A lost first node, a `resume` in a new Slurm allocation, a taken name and a full disk there all come to the same place, the last two with status 1 (read).
- Repeats: 2 of 2 at ed0d58b5, and the control is right.
- Fix: Before the job can end, the agent notes each kept instance, in memory and as a link under `undelivered` in its state directory. Every stop, and `drain`, already asked the agents for shelves that the log does not know. They now ask for these instances too, and leave a node alone while one holds a file that is not empty. The script also checks that `stop` works once the result has gone.
- Options: A hold in the registrars' log needs a new record, and a command that ends it. Sending the files to the console needs a place for them there. Neither was built.
- Left as it was: An agent that does not answer in 5 s protects nothing. If a host began in a cloud, and its first node has gone or its small host's name is taken, the machine is stopped: otherwise any scrap in `/tmp` after a spot notice would keep one running for good. The line still says "an unknown node".
- Narrowed: The first fix also held machines [after a killed `run`](a-killed-run-leaves-a-rented-machine-on-for-a-scrap-in-tmp.md), and [for small hosts' scraps](small-hosts-scraps-of-one-name-leave-a-rented-machine-on.md). Those machines are stopped again, with whatever they keep.
