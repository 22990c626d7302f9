# A kept job cannot resume once an input that its cloud rank had mapped is replaced

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/a-kept-cloud-rank-cannot-resume-without-its-mapped-inputs`
- Rank: 1 (model-labelled)
- Group: backing
- Found by: a fixer (a model), who looked for the same mistake elsewhere
- Shows: nothing is said when a large mapped input is replaced, and no snapshot holds a small one.
- Cause and fix: those of [the first find](replacing-a-cloud-ranks-mapped-input-ruins-its-snapshot.md).
