# A second rollback doubles a coarsely timed log in a pipe

- Status: fixed
- Test: `crates/daemons/console/src/output/property.rs`, since lines are [no longer matched by their words](../holding-output.md)
- Rank: 3 (model-labelled)
- Kind: repeated output
- Takes: two rollbacks to one snapshot, and times so coarse that they recur
- Promise: R15
- Shows: the replayed steps are on standard output two or three times.
- Cause: a line of the second replay that equalled its first version was held against the second, and so seemed to be out of place.
- Fix: any version that a line has had is in place there.
- Cost: 16 bytes for each withheld line
- Found by: a fixer (a model), in the seeded comparison
