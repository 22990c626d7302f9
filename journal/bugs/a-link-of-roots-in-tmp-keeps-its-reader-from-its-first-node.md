# A rank that has read through a link of root's in /tmp cannot return to its first node

- Status: fixed
- Test: `tests/bugs/files/temporary/a-link-of-roots-in-tmp-keeps-its-reader-from-its-first-node`
- Rank: 2 (model-labelled)
- Group: `single`
- Found by: a tester (a model)
- Promise: A rank that has moved to a cloud can be brought home.
- Shows: The move back is refused, since the link "is another user's". Before links followed their readers, the rank returned.
- Cause: A link now follows whoever owns it, and its copy is the user's. The next image therefore calls it the user's own, and `placing::place` rejects the equal original (read).
- Repeats: 3 of 3 at 47ae5043; the control is right.
- Fix: A link that the rank has only read stays as it is if its text is equal, as an equal file already did. The bug came with the fix that lets staged links follow.
