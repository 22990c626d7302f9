# A moved rank follows a changed link anywhere in its path

- Status: fixed
- Test: `tests/bugs/files/temporary/a-moved-rank-follows-a-changed-link-anywhere-in-its-path`
- Rank: 1 (model-labelled)
- Group: staged-links
- Found by: a fixer (a model), as other forms of [a tester's find](a-moved-rank-goes-on-following-a-staged-link-to-its-old-target.md)
- Promise: A move never changes what a rank finds when it looks.
- Shows: A rank reads the old day through a link to a directory, a chain of links, a link into the job's directory, a link of the same size and time, and one that a neighbour has changed. `readlink` of a link to a directory gives the old text.
- Cause and fix: Those of the tester's find. Besides, the keeper took a link to a directory for a directory, about which it asks nothing.
