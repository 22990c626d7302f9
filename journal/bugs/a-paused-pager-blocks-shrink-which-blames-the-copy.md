# While nobody reads a job's output, `shrink` waits out its deadline and says that "ranks are still being copied"

- Status: fixed
- Group: paused-pager
- Test: `tests/bugs/operations/fleet/a-paused-pager-blocks-shrink-which-blames-the-copy`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: plain use (`run | less`, Ctrl-S, or a stalled ssh session, and a cloud rank that prints)
- Promise: B1, V4 (a move is refused "with its cause"), O3. The old manual's `moving.md` does not list unread output under "What stops a move"
- Shows: the one rank is tiny, and waits in a write to its output. Expected the move to be done, or a refusal that names the output. Got a refusal at the deadline (31 s by default) that blames the copy in both domains, so the operator looks for a slow link while the cloud runs up its bill. `drain` and a spot warning use the same move (not run), and there the node would be lost. Nothing was lost in the refusal (one run).
- Repeats: 3 of 3 runs; the control is right in 2 of 2.
- The tester's cause: a mover's output must reach the console before its copy counts as made, and the console confirms nothing while its own output blocks (crates/tools/cli/src/run/book.rs:12) (inferred).
- The tester's idea for a fix: let the console set a mover's last output aside without printing it, since a pipe and a keeper's buffer bound it. At least name the output in the refusal.
- Found by: the operator's-tools tester (a model)

## The fix

- Cause: a mover's output must be at the console before its new copy runs, and the console takes none while its own is blocked.
- Fix: the node reports that wait, so `status` and the refusal name the output.
- Not done: setting the output aside so that the move succeeds. A node's one stream is blocked by its other ranks' output too, so the console would have to hold all that the keepers do, 2 GB at 2,000 ranks.

## Wrong again, now and then

The unchanged script was wrong in one of three full runs on a busy machine. The refusal said that "a node has not reported" in each domain, and did not name the unread output.
The first guess was an event that came just before the deadline by chance. But the same words come each time that `shrink` meets a snapshot which waits for the output, and this script leaves that to timing.
See [that bug](shrink-names-no-cause-while-a-snapshot-waits-for-a-pager.md).
