# Pipes lose or repeat lines after a rollback

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/pipes-lose-or-repeat-lines-after-a-rollback`
- Kind: lost data, and a wrong answer
- Takes: an ordinary fault, and a replay that differs from the first course, as any timed log does
- Shows: twelve earlier pages, each about one form of line. Each fix for a lost result doubled some log, and each fix for that lost a result.
- Found by: testers (models)

## The fix

No rule can tell a second version of a line from another result, so nothing is matched by its words now. See [Holding output](../holding-output.md).

The script has the programs of those twelve as rows, on one lab. Each also writes its lines to a file that is cut back, and the pipe must have exactly that file's lines.
