# A file lease that is asked for while a spawned child waits in MPI_Init makes every later snapshot fail (a cause of K25)

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-lease-during-a-spawn-makes-every-later-snapshot-fail`
- Rank: 1 (model-labelled)
- Kind: hang
- Takes: plain use
- Promise: R1, R2, R4
- Shows: a cloud rank begins a log while a child at home waits for its slow sibling. Expected snapshots to work. Got "its ranks were let go after 15s" from every snapshot for as long as that child lives, with no fault, so the job has no protection (`run` warns once), and spawns wait 15 s each time. `shrink` of its node is refused at its deadline too. A job of short-lived children, run from its served directory, showed the same stall within five snapshots in 5 of 5 runs.
- Repeats: 3 of 3; the control (the log begins after the spawn) is right 3 of 3.
- The tester's cause: crates/library/endpoint/src/conversation.rs:78 and crates/daemons/agent/src/job/rank.rs:107 (read, and this case was predicted from it). The lease survey (job/leases.rs:101) asks every local process `Question::Watch`. While a child waits for its first map, `try_begin` throws away the request that `obey` returns. The survey's waiter stays open, so `Process::ask` never sends that question again, and each snapshot's `watch_ranks` joins the same wait.
- The tester's idea for a fix: keep the requests that come before the first map, and serve them when the thread starts. `Request::Cores` is dropped there too. A move of such a child awaits the same answer (job/copying.rs:81), and a question that is lost with a connection is not repeated either.
- Found by: the elastic tester (a model)

## The fix

- Cause: a child that waited for its first map threw away the agent's question, and the agent never repeated one that was open.
- Fix: the rank keeps such requests for its thread. The agent also asks every open question again on each new connection.
