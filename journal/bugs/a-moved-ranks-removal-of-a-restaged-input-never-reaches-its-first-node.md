# A moved rank's removal of a restaged input never reaches its first node

- Status: fixed
- Test: `tests/bugs/files/temporary/a-moved-ranks-removal-of-a-restaged-input-never-reaches-its-first-node`
- Rank: 2 (model-labelled)
- Group: restaged-removal
- Found by: a tester (a model)
- Promise: What a moved rank has removed is removed on its first node when it ends (the old manual's `moving.md`).
- Shows: A script replaces a staged input while the rank is at home. The rank moves, and reads and removes the new file. The job gives 0 and says nothing, but the file is still on the first node.
- Cause: This was not traced. The delivery seems to take the file for one that a script has changed behind the rank.
- Repeats: 3 of 3 at 2a7cea20; the control is right. It is older than 3c001b71.
- Fix: The file was younger than the host, so it passed for a script's later change. The first node now marks what a moved rank removes. See [the delivery](../delivery-of-temporary-files.md#removals).
