# A child's parent-death signal is lost in a move or rollback

- Status: fixed
- Test: `tests/bugs/migration/processes/a-childs-parent-death-signal-is-lost-in-a-move`
- Rank: 3 (model-labelled)
- Group: survey
- Found by: a model, by reading
- Kind: broken promise
- Trigger: unusual
- Promise: what a rank could see at home stays true after a move, or the move is refused
- Shows: `setpriv --dump` shows none, so the helper would outlive its parent.
- Cause and fix: no list named it. It is now among each thread's [settings](../states-of-a-process.md).
