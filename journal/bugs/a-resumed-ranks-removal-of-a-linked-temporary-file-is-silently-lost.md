# A resumed rank's removal of a linked temporary file is silently lost

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-resumed-ranks-removal-of-a-linked-temporary-file-is-silently-lost`
- Rank: 2 (model-labelled)
- Group: linked-deliveries
- Found by: a tester (a model)
- Promise: What a moved rank has removed is removed on its first node when it ends (the old manual's `moving.md`).
- Shows: A rank gives a temporary file a second name. The job is suspended and resumed on another node, where the rank removes both names. The job gives 0, but one name is still on the first node with its old bytes, and nothing mentions it.
- Cause: The delivery's removal of one name gives the file a new time of change. `was_changed_while_kept` in crates/state/temporary/src/suspension.rs takes that for another process's change under the other name, so `may_replace` in delivery/receiving.rs says no, and `Step::Remove` then does nothing and reports success (read). A plain move is safe, since its departure allows for several links.
- Remedy: Judge all names of a file before the delivery touches any, or remember the files whose time it has changed itself.
- Repeats: 2 of 2 at ed0d58b5; the control is right.
- Fix: The delivery notes the seal that it leaves on a file with several names. See [the delivery](../delivery-of-temporary-files.md#removals).
