# A chmod that changes nothing keeps a moved rank's result from its first node

- Status: fixed
- Test: `tests/bugs/files/temporary/a-chmod-that-changes-nothing-keeps-a-result-from-home`
- Rank: 2 (model-labelled)
- Group: delivery
- Found by: a tester (a model)
- Promise: What a rank has changed reaches its first node, unless a script has changed it too (the old manual's `moving.md`).
- Shows: After `chmod -R a+rX` on files that had those rights, or a `cp -al` backup that is removed again, `run` exits 1. The stale file keeps its name, and the result is only on the cloud node.
- Cause: `Departure::is_intact` compares only the seal of a file with one name, and that includes its time of change.
- Fix: A file with the same inode and fingerprint gives way to the rank's change. An edit that keeps size and time looks the same, so the old bytes are set aside and named, unless the new file begins with them.
- Repeats: 3 of 3 on the second build of this round of fixes; the control is right. It is right at 953f10fe.
