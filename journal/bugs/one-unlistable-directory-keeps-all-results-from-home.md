# One directory that its owner may not list keeps all temporary results from their first node

- Status: fixed
- Test: `tests/bugs/files/temporary/one-unlistable-directory-keeps-all-results-from-home`
- Rank: 3 (model-labelled)
- Group: delivery
- Found by: a tester (a model)
- Promise: What a rank has made or changed reaches its first node, with its mode (the old manual's `moving.md`).
- Shows: With a rank that is not root, nothing is delivered and `run` exits 1. The older files keep their names, and none becomes `NAME.outdated`.
- Cause: `Journal::leftovers_in` lists directories without `Unsealed`, and one error ends the whole walk.
- Fix: The walk and the sender open such directories while they work, and the true modes travel. Opening them for the walk alone would have made the names below pass for removed.
- Repeats: 3 of 3 on the second build of this round of fixes; the control is right. It is right at 953f10fe.
