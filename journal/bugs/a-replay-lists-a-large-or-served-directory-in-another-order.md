# A replay lists a large or served directory in another order

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-lists-a-large-or-served-directory-in-another-order`
- Rank: 3 (model-labelled)
- Found by: a fixer (a model)
- Promise: A fixed-size job that loses a node ends with the files of an undisturbed run.
- Shows: on a tmpfs, a listing of several calls has another order after a rollback, at home and from a cloud.
- Cause and fix: those of [the thinned directory](a-replay-lists-a-thinned-directory-in-another-order.md).
