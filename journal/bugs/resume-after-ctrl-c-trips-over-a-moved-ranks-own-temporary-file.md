# `resume` after Ctrl-C takes a moved rank's own temporary file for a stranger's

- Status: open
- Test: `tests/bugs/endings/resume-after-ctrl-c-trips-over-a-moved-ranks-own-temporary-file`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: A job that a signal ends is kept and can be resumed. A resumption sets aside the temporary files that it replaces.
- Shows: The rank cannot restart on its first node. The job runs to its end elsewhere and gives 1, and the first node keeps a file with 16 of 120 lines. The whole file is named, on another node.
- Cause: The interrupted job delivers the file to its first node, and the resumed one does not know that copy for its own (inferred from the files and messages).
- Repeats: 3 of 3 in a build with afb50396; the control is right. Earlier builds keep no job after Ctrl-C.
