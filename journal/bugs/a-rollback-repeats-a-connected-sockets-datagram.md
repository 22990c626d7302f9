# A rollback sends a datagram again that went through a connected socket, or by `sendmsg`

- Status: open
- Test: `tests/bugs/rollback/a-rollback-repeats-a-connected-sockets-datagram`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault, in a program that reports by UDP and closes its socket in between
- Promise: a job that is rolled back ends as an undisturbed run would
- Shows: the collector has the record twice, and the job exits with 0.
- Cause: the watch sees [only `sendto` with an address](a-rollback-repeats-a-datagram-with-no-word.md).
- Found by: a fixer (a model), in mending that

## Why it is open

A filter cannot tell these calls from the library's own: ranks send their messages to each other by `sendmsg`, and each would wait 12 µs for the keeper. Counting the `connect` instead would count the C library's, by which it learns a route
in a look-up of a host. Left to try: mark the library's own calls, as `unwatched.rs` does, and show all others. Signals to other processes, and sockets with abstract names, are unseen too.
