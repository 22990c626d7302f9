# Before Linux 5.19, five fixed bugs give wrong answers again

- Status: fixed
- Test: `tests/bugs/sites/systems/served-files-go-wrong-before-linux-5-19`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: a node with RHEL 9's or Ubuntu 22.04's kernel
- Promise: F6
- Shows: with one seccomp flag denied, as there, renames had several winners, a lock on a directory excluded nobody, appends were torn or lost, and seeks gave old sizes. Status 0, and `doctor` said ok.
- Repeats: 2 of 2 runs of each
- Found by: a review of what real sites have (a model)

## The fix

The keeper traces the caller while it makes the call. See [holding a caller](../holding-a-caller.md).
