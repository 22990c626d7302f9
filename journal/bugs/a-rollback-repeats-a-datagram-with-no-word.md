# A rollback sends a rank's datagrams again, and says nothing of it

- Status: fixed
- Group: unserved-pipes
- Test: `tests/bugs/recovery/undo/a-rollback-repeats-a-datagram-with-no-word`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault, in a program that reports by UDP
- Promise: a job that is rolled back ends as an undisturbed run would
- Shows: the collector had the record twice, and the job exited with 0.
- Cause: the watch sees connections, but not `sendto` or `kill`.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## A fix that was undone

For a while `sendto` with an address counted as [a connection does](rollback-submits-the-next-job-twice.md): a new snapshot followed, and no rollback passed over it. The script was then right.
But a job that sends a metric at each step had no rollback left, so a lost node ended it. That is worse than a repeated datagram, which any network may deliver too.

It also saw only half of the kind. A filter cannot tell `send` on a connected socket, or `sendmsg`, from the library's own, and counting the `connect` would count those by which the C library learns a route.
Signals to other processes, and sockets with abstract names, are unseen in the same way. Dropping the replay's datagrams would need their order to repeat, which a replay does not promise.

## How it ended

Every send is now seen, and rules a rollback out unless `--may-repeat` names its address, which also saves the job with a metric at each step. See [effects outside the job](../effects-outside-the-job.md).

## Open again, for another cause

The unchanged script's last job has made a named pipe outside its directories, and then moves. At the next snapshot the library's own `lstat` of that pipe (`each_pipe`) counts as the
program's use of a path that is not served, and fails the job. 953f10fe does the same, but only at the job's end, so the stop that the script waits for came first and hid it.
Such a refusal now keeps the job at once. Leaving out the `lstat` was not tried: a removed pipe would tie its ranks for life. The script's checks of datagrams still hold.

## The fix

A restored rank no longer looks at a pipe that it has made outside the job's directories, and takes it to be there still. So such a pipe goes on tying the ranks that have used it after its removal, which is the safe side.
