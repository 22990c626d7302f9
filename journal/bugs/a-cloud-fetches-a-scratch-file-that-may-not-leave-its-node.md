# A cloud fetches a scratch file that may not leave its node

- Status: fixed
- Test: none, since no node fetches a temporary file from another any more. `tests/moves/temporary.rs` covers what may leave in an image
- Rank: 2 (model-labelled)
- Kind: security
- Takes: home's nodes share `$TMPDIR`, a home rank has opened a file there for writing, and a moved rank asks for that name
- Promise: The old manual's `moving.md` (only the user's files follow, and no dot file of `$HOME`)
- Shows: in that test only. The agent gave out another user's file, and a staged hard link to a file that is a secret by its other name.
- Cause: the fetch had its own copy of the rules for what may leave a node, and lacked two.
- Found by: a reviewer (a model), by reading

## The fix

The census and the fetch share `may_leave_node`. A file with a second link is fetched only if the job has made that name while it was watched, which is as if it had copied the file.

- No bug: a readable file in another user's private directory. An agent has its ranks' user, so it reaches no more than they do, and the file must be that user's.
- Cost: a moved rank that needs such a file is stopped, with its name.
