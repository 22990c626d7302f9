# A changed input rules out home's copy, and nobody is told until a cloud is lost

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-changed-input-rules-out-homes-copy-with-no-word`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: R1; a snapshot that is called safe can be restored
- Shows: the job reads its forcing, a snapshot is taken, and the user replaces the forcing. The safe snapshot does not need that file, and home's older copy does. `run` says nothing, and the job cannot outlive its cloud until the next refresh, which may be an hour away.
- Found by: a fixer (a model), while making [changed inputs](replay-silently-reads-an-input-that-was-replaced-after-the-job-had-used-it.md) an obstacle

The console's audit looked only at the safe snapshot, and no obstacle hastened a refresh. That held for a compressed output too, but a feed of forcing would meet it all day.

A second audit looks at home's copy. If something lasting is in the way, `run` says so and the console tells the leader, which sends the safe snapshot home at once. The console repeats that until the copy
is replaced, so nothing is logged, and a new leader learns it too. It holds back while the safe snapshot is unfit itself.

It costs the console up to 2% more of one core, and the link up to 5% more.

| Option | Verdict |
|---|---|
| Refresh after every obstacle, without limit | A steering file that changes each minute would fill a billed link |
| Borrow from the usual budget | The move out has just spent it, for up to an hour |
| **A second budget of 5%** (chosen) | The first such refresh comes at once. The next waits 20 times as long as that took |

What the job itself does that cannot be undone, such as a connection, still waits for the usual refresh.
