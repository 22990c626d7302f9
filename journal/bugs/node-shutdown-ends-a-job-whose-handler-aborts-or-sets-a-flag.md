# A node's shutdown ends a job whose handler aborts or sets a flag

- Status: fixed
- Test: `tests/bugs/recovery/signals/node-shutdown-ends-a-job-whose-handler-aborts-or-sets-a-flag`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: R1
- Shows: a moved rank and its keeper get `SIGTERM`, and their node goes a second later. The job ended with the rank's status, be it fixed-size or elastic.
- Found by: a fixer (a model), as a sibling

The cause and the fix are [those of a handler that exits](node-shutdown-ends-a-job-that-handles-sigterm.md). The script also shows that the rank's own status stands if the node stays.
