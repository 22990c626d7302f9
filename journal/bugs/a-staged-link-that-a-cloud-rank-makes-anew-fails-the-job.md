# A staged link that a cloud rank makes anew fails the job

- Status: fixed
- Test: `tests/bugs/files/temporary/a-staged-link-that-a-cloud-rank-makes-anew-fails-the-job`
- Rank: 2 (model-labelled)
- Group: delivered-links
- Found by: a fixer (a model)
- Promise: What a host's ranks have made, changed or removed since they left reaches their first node (the old manual's `moving.md`).
- Shows: A cloud rank unlinks a staged link and makes it anew for the next day. It reads the right day, but the first node keeps the old link, and `run` blames another process and exits 1. A link to a file does the same.
- Cause: The delivery's `may_replace` falls back on `Journal::is_untouched`, which holds only for regular files (read). `ln -sfn`, which renames over the link, is delivered since 1766b86d.
- Repeats: 3 of 3 at 1766b86d, and 2 of 2 before it; the control is right.
- Fix: The first node marks what a moved rank removes, links too. See [the delivery](../delivery-of-temporary-files.md#removals).
