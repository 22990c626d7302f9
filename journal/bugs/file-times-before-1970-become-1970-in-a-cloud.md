# A file time before 1970 that a cloud rank sets silently becomes 1970-01-01

- Status: fixed
- Test: `tests/bugs/files/served/file-times-before-1970-become-1970-in-a-cloud`
- Rank: 2 (model-labelled)
- Kind: false success
- Takes: an unusual case
- Promise: V2, F15
- Shows: a rank's command stamps an output file with its model date, `touch -d 1950-07-01`. Expected: that time, as at home. Got: success, and the file at home has 1970-01-01, so all years before 1970 sort alike.
- Repeats: 3 of 3 runs; the control (at home) is right in 3 of 3.
- The tester's cause: crates/state/files/src/remote/attributes.rs:33 (read). Times travel as a `Duration` since 1970, and `unwrap_or_default` turns an earlier one into zero.
- The tester's idea for a fix: carry signed seconds. remote/replies.rs:37 and the undo journal's `Shape` hold times in the same form (read).
- Found by: the user tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: Times of access and modification travel as signed seconds, both ways.
- Cost: None.
