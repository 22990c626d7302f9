# A rollback loses a datagram that came to a port of the kernel's choice

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-loses-a-datagram-that-came-to-a-port-of-the-kernels-choice`
- Rank: 3 (model-labelled)
- Kind: a wrong answer
- Takes: a rank that binds port 0, tells an outsider the port by a file or its output, and only receives there; then a node's loss
- Promise: a rollback never changes the answer
- Shows: the replay gets no datagram, and the job succeeds
- The cause: the library binds port 0 too, so only a chosen port [counts](../effects-outside-the-job.md#what-the-job-takes). A named pipe that the rank has made has a like gap, if its reader makes no watched call after `open` or the rank writes to it too
- An idea for a fix: mark the library's socket before it is bound, and count all others
- Found by: a model that read the code

## The fix

Every datagram socket that the program binds counts, and every named pipe that it opens: see [what the job takes](../effects-outside-the-job.md#what-the-job-takes).
