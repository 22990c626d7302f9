# A neighbour's `stat` makes `SEEK_END` give an old size in a cloud

- Status: fixed
- Test: `tests/bugs/files/served/a-neighbours-stat-makes-seek-end-give-an-old-size`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (two ranks of a node use a file that another node adds to)
- Promise: whoever gets a message sees every change that came before it
- Shows: nearly every seek ended before the record that the message had announced. A write there would have replaced it.
- Regression: no. The build before is wrong too.
- Found by: a fixer (a model), who looked for more of [this kind](the-end-of-a-mapped-or-copied-file-is-wrong-in-a-cloud.md)

## The fix

- Cause: The kernel asks the mount for the size, but drops the answer if a write or another `stat` of the file ends meanwhile. It then seeks by the size that it had. A rank with news waits a round trip for that answer, and its neighbour without news does not.
- Fix: The keeper asks first, before a seek to the end, to data or to a hole, and before a copy. If the kernel has dropped the answer it asks once more, which takes no wait. If the kernel's size is still another, the keeper makes a seek to the end itself.
- Cost: One more `stat` on the mount for each such seek.
- Left: A copy, or a search for holes, may still go by the old size while a neighbour writes to that file without a pause.
