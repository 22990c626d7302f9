# `run` names no node when it leaves one that another job holds

- Status: fixed
- Test: `tests/bugs/operations/fleet/run-names-no-node-when-it-leaves-one-that-another-job-holds`
- Shows: Two jobs leave a drained node, and the notice of the first names no node. It listed the nodes that had become free, which were none.

## The fix

Since 83fe52aa the notice names a drained node that another job still holds.
