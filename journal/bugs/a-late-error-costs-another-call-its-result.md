# A late error costs another call its result

- Status: fixed
- Test: `tests/bugs/clients/a-late-error-costs-another-call-its-result`
- Rank: 1 (model-labelled)
- Group: late-errors
- Found by: a fixer (a model)
- Promise: Each message is delivered once, and a returned one is reported once.
- Shows: This is the sweep for the kind of [mpi4py's dropped message](a-returned-message-makes-mpi4py-drop-a-survivors-message.md) and [Fortran's wrong index](a-returned-message-makes-fortrans-waitany-give-a-wrong-index.md). It tries receives, probes, all waits and tests, collective calls and new communicators, and in C files.
- Cause: Any call that communicated returned an earlier message's error.
- Fix: That of those two bugs. See [the options](../late-errors-and-steps.md).
