# A resumed rank that rewrites a linked temporary file fails the job

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-resumed-rank-that-rewrites-a-linked-temporary-file-fails-the-job`
- Rank: 3 (model-labelled)
- Group: linked-deliveries
- Found by: a tester (a model)
- Promise: What a moved rank has changed reaches its first node when it ends, unless another process has changed it too (the old manual's `moving.md`).
- Shows: A rank gives a temporary file a second name. The job is suspended and resumed on another node, where the rank writes the file again. The job gives 1 and blames another process, though there is none. On the first node one name has the new bytes. The other has the old ones, and is not renamed to `NAME.outdated`.
- Cause: That of [the lost removal](a-resumed-ranks-removal-of-a-linked-temporary-file-is-silently-lost.md). Replacing the first name changes the file's time of change, so the second is refused (read).
- Repeats: 2 of 2 at ed0d58b5; the control is right. Two seeded runs of random file calls met it too.
- Fix: The delivery notes the seal that it leaves on a file with several names. See [the delivery](../delivery-of-temporary-files.md#removals).
