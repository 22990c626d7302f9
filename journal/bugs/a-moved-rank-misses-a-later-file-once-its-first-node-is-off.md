# A moved rank misses a later file once its first node is off

- Status: open
- Test: `tests/bugs/files/temporary/a-moved-rank-misses-a-later-file-once-its-first-node-is-off`
- Rank: 3 (model-labelled)
- Group: own-disk
- Found by: a fixer (a model), as the rest of [another bug](a-moved-rank-misses-a-later-or-newer-file-on-its-first-nodes-own-disk.md)
- Promise: A resize never changes what a rank finds when it looks.
- Shows: A script stages a file on the first node's local disk after the rank has left, and that node is then lost. The rank finds none, and the job gives 0.
- Cause: Only that node knew of the file.

## Why no fix is possible

Take two histories. In both a rank leaves its first node, that node loses power, and the rank then looks for `/mnt/restart`. In the second a script has made that file just before the power went.

Without root, no process can hold another's `creat` until it has told somebody. So in the second history the node may die before a byte has left it, and all that survives is the same in both.
Whatever is done in one is done in the other. To answer "absent" is wrong in the second. To stop is a false stop in the first, which is every miss along a search path, and every look for a `STOP` file, after an ordinary loss.
A refusal of the move comes before the histories part, and so would refuse every move from a node with a writable disk.

## What else is left

| Case | Why |
|---|---|
| A namesake of equal size and another time, once the node is off | Equal and unequal bytes look alike unless they were read before the loss. Which files a rank will open is unknown, so that means reading the whole disk before each move |
| A hidden name | A choice, and no proof. No cloud is shown those, so `~/.ncrc` would stop each netCDF program there |
| A file that only the new node has, or that has changed there since the move | By reading. The rank reads it. It looks like a feed, or like what another host's rank has written there |
