# A staged link through which a rank has read stays behind in a move

- Status: fixed
- Test: `tests/bugs/files/temporary/a-staged-link-that-a-rank-has-read-through-stays-behind`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: A temporary file or link that the rank has read follows it (the old manual's `moving.md`).
- Shows: The rank's command reads `fort.10`, a link to `mesh` beside it, before its first move. Reading it again in the cloud stops the job, which is kept.
- Cause: Probably only the resolved name is noted as read. That is not traced.
- Repeats: 3 of 3 on the second build of this round of fixes; the control is right. It is wrong at 953f10fe too.

## The fix

The ledger had only the name that `/proc` gives a descriptor. When that differs from the name that was opened, the library now walks the latter, and notes each link in a temporary directory as an input
(`temporary/links.rs`). It looks at no other name, so no `open` waits for home. Each `open` costs one or two more local calls.
