# A returned message vanishes if its sender dies before its handler runs

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-returned-message-vanishes-when-its-sender-dies-before-its-handler-runs`
- Rank: 2 (model-labelled)
- Group: late-errors
- Found by: a fixer (a model)
- Promise: A message for a leaver is delivered, returned, or named on standard error.
- Shows: The message comes back while its sender computes, and the sender is killed before its next call. Nothing tells of it, and the job gives 0.
- Cause: [The earlier fix](a-returned-message-vanishes-when-its-sender-dies-later.md) printed only the errors that no handler would take.
- Fix: The first message that a leaver gives back to a sender is announced on standard error as it arrives, also if a handler or `causeway_returned` is to take it.
- Cost: one line for each such pair, even if the program then deals with the messages. After a death the user knows the pair and the first tag, and not each message.
- Not chosen, by reasoning alone: a line for each message, which would flood the log of a sound program, and a leaver that waits until the program has heard, which a program that collects late would hold up.
- Wrong guess: the first wording had `with tag`, by which an older script counts messages that nobody heard of.
