# A new console takes its own /usr for a changed input

- Status: fixed
- Test: `tests/bugs/recovery/undo/new-console-takes-its-own-usr-for-a-changed-input`
- Kind: lost job
- Takes: a detached job whose cloud rank runs a command; and the loss of the console's node
- Shows: the rollback stops for a file under `/usr` that nobody has changed
- Found by: a test of the rule on inputs (a model)

## The fix

The new console compared the answers from the old one's disk with its own disk. Such a note now [says whose disk it is about](../validating-inputs.md#how-it-works).
