# `grow a,b` in a cut exits with 1 and prints no JSON

- Status: fixed
- Test: `tests/bugs/operations/fleet/grow-of-several-jobs-fails-with-no-json-in-a-cut`
- Rank: 2 (model-labelled)
- Group: answers
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: ordinary fault
- Promise: A resize begun in a cut is refused within about 4 s; one already decided is pending. Commands exit 0 done, 1 error, 2 usage, 3 refused, 4 pending, 5 not stopped, 75 kept; `--json` prints one value.
- Shows: "2 jobs cannot share 0 nodes of east", status 1, and nothing on standard output. The cut is not named. With one job it is refused properly.
- The tester's cause: resize/src/sharing.rs:90 is an error, raised before `conclude` (cli/src/resize.rs:28). No leader does the same (read).
- The tester's remedy: Divide inside the code that turns refusals into outcomes, and check for cuts first.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

The cause was the tester's. Dividing the nodes refuses a domain that is cut off, and its refusals, no leader among them, end as any other outcome.
