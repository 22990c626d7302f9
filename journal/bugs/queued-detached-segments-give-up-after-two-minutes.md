# Detached segments that are queued together give up after two minutes, whatever `--wait` says

- Status: fixed
- Test: `tests/bugs/operations/jobs/queued-detached-segments-give-up-after-two-minutes`
- Rank: 2 (model-labelled)
- Group: start
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: plain use
- Promise: `run --detach` stores all input, prints the name and exits 0 once the job runs; the job outlives that machine.
- Shows: Of four `run --detach --name ocean --wait 3600`, those that lose the race for the name exit 1 after 120 s: "did not say whether it has started the job". Their segments never run.
- The tester's cause: The loser waits inside its console (console/src/start.rs:342), and detach.rs:33 gives that 120 s.
- The tester's remedy: Wait in one place only: if the name is taken at creation, go back to the first wait.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. `run --detach` gives its console the time of `--wait` as well. Going back to the first wait would have needed the input a second time.
