# Ranks that leave a shared scratch disk all win one lock there

- Status: fixed
- Test: `tests/bugs/files/temporary/ranks-that-leave-a-shared-scratch-disk-miss-each-others-names`
- Rank: 1 (model-labelled)
- Found by: a fixer (a model), who tried the siblings of [an unseen write](a-write-is-unseen-on-the-shared-scratch-disk-that-its-rank-has-left.md)
- Promise: a resize never changes what a rank finds when it looks
- Shows: three ranks began on three nodes with one `TMPDIR`, and two left. After one of those had made a directory, `mkdir` of that name succeeded for both others.
- Cause and fix: those of that bug.
