# A notice stalls a snapshot whose holder lacks the program

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-notice-stalls-a-snapshot-whose-holder-lacks-the-program`
- Shows: a node has notice while a snapshot is being copied. The snapshot never ends, and the node never comes free.

## The cause

A holder lets the images of a warned node arrive first, by leaving its other streams unread. But a fetch holds a lock while it reads the mapped files that its node lacks.
If that stream was left unread, the warned node's images waited for the lock, and the stream for them.

## The fix

No stream is left unread while that lock is held.
