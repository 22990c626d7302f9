# Output that fails

Rust's print macros panic when a pipe is closed or a disk is full, and a panic ends the process. That abandoned a `grow` between starting nodes and stopping them.

The `cli` crate has macros of the same names that cannot panic, and clippy denies the standard ones there and in the daemons. New names would have meant a change at
every call, and the next person would have typed the old ones anyway.

- A lost message on standard error is dropped.
- Lost standard output turns status 0 into 1, after the work is done, since a script would otherwise read half a JSON value as a success. A closed pipe does not, so `| head` stays quiet.
- Start and stop commands get a pipe, which a thread copies. Choosing `/dev/null` when standard error is already dead would miss one that dies later. A file in memory
  would also spare the command's background children, but a script's `>/dev/stderr` truncates it.
- SIGXFSZ is caught and not ignored, because an ignored signal would stay so in ranks.
