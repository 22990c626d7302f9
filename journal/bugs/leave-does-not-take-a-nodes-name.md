# `leave JOB NODE` is an error, though the manual allows it

- Status: fixed
- Test: `tests/bugs/mpi/elastic/leave-does-not-take-a-nodes-name`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: plain use
- Promise: The old manual's `placement.md` ("A node's name may stand wherever a domain's does"); the old manual's `nodes.md` ("Any of the commands, with a node's name")
- Shows: expected east-0's ranks to leave. Got `there is no domain "east-0"` and status 1. `shrink JOB NODE --abandon` looks names up in the same way (read).
- Repeats: 3 of 3 runs; the control is right in 2 of 2.
- The tester's cause: `Pool::leave` (crates/control/placement) takes the name for a domain's (inferred from the message).
- The tester's idea for a fix: look it up with `Pool::place`, as `join` does.
- Found by: the operator's-tools tester (a model)

## The fix

- Cause: `Pool::leave` looked only for a domain.
- Fix: it takes a domain or a node.
- Also: `shrink --abandon` gives up whole domains by design, and says so.
