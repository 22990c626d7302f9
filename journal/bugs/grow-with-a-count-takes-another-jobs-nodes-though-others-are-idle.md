# `grow` with a count takes another job's nodes though others are idle

- Status: fixed
- Test: `tests/bugs/operations/fleet/grow-with-a-count-takes-another-jobs-nodes-though-others-are-idle`
- Rank: 3 (model-labelled)
- Group: choosing
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: plain use
- Promise: A job never exceeds its offer, spares included, takes another job's node, or retakes one that it released.
- Shows: After `grow a east:2 --spread`, the same for b puts both jobs on east-0 and east-1. Two nodes stay idle.
- The tester's cause: placement/src/seating.rs:129 leaves out only the job's own nodes, and then picks the first so many (read).
- The tester's remedy: Pick idle nodes first, then stopped ones, and another job's only by name.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Cause: As the tester says.
- Fix: One function gives the nodes with which `grow` counts, starts and plans. It leaves out other jobs' nodes if enough run idle.
