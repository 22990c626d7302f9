# A rollback drops a signal whose handler has no wrapper

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-rollback-drops-a-signal-whose-handler-has-no-wrapper`
- Kind: wrong answer
- Shows: a command takes an outsider's signal, and after a lost node the file that was written for it is gone, with status 0. The command is under `env -i`, or sets its handler by a raw call, or is static and makes no watched call while it has the handler.
- Cause: the library wraps only handlers that are set through it, and the keeper looked only at static programs, and only in their watched calls.
- Found by: the author of [the rule](../effects-outside-the-job.md#signals-that-nobody-sees), by reading, and scripted by a fixer (both models)

## The fix

The filter shows `rt_sigaction`, and [such a handler counts as a contact](../effects-outside-the-job.md#handlers-with-no-wrapper).
