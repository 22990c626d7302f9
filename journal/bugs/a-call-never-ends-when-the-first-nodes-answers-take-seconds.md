# A call never ends when the first node's answers take seconds

- Status: fixed
- Test: `tests/bugs/files/temporary/a-call-never-ends-when-the-first-nodes-answers-take-seconds`
- Kind: hang
- Shows: a moved rank stays in one call for good, if its questions about its first node's own disk take over 2 s together. Five absent names over a round trip of 500 ms do that.
- Cause: the watcher shows a call again until the verdict comes within 2 s, since a paused node may have been given up meanwhile. Each showing asked all its questions anew.
- Found by: a tester (a model), by reading [the mechanism](../writes-to-a-nodes-own-disk.md#asking-the-first-node)

## The fix

The keeper keeps that node's answers until the next call. The second showing is then quick, and still checks the timeline.
To keep them for longer would let a rank miss a file of which a script has just told it.
