# A staged link that a cloud rank removes stays on its first node

- Status: fixed
- Test: `tests/bugs/files/temporary/a-staged-link-that-a-cloud-rank-removes-stays-on-its-first-node`
- Rank: 2 (model-labelled)
- Group: delivered-links
- Found by: a tester (a model)
- Promise: What a host's ranks have made, changed or removed since they left reaches their first node (the old manual's `moving.md`).
- Shows: A cloud rank removes a staged link, and the job gives 0 while the first node still has it. So does a file that a script has staged after the job's start and before the move. A rank that renames such a link leaves both names there.
- Cause: The delivery skips a removal that `may_replace` denies, and `Journal::is_untouched` holds only for regular files that are older than the host (read).
- Repeats: 3 of 3 at 1766b86d, and 2 of 2 before it; the control is right. The link's removal does arrive if the rank comes home.
- Fix: The first node marks what a moved rank removes, and a removal that is denied fails the job. See [the delivery](../delivery-of-temporary-files.md#removals).

The file is probably a form of [the restaged input](a-moved-ranks-removal-of-a-restaged-input-never-reaches-its-first-node.md).
