# `doctor` says nothing where home's agents are another user, or lack the user's groups

- Status: fixed
- Test: `tests/bugs/security/users/doctor-is-silent-on-accounts-and-groups-that-differ`
- Rank: 3 (model-labelled)
- Kind: missing advice
- Takes: plain use (a service account, or agents that were started before the user joined a group)
- Promise: where accounts differ so that a move or a rollback cannot be right, `doctor` says so
- Shows: no line of `doctor` names either difference.
- Cause: an agent told nobody whom it runs as.
- Found by: a model that read the code

## The fix

An agent adds its user and up to 512 groups to the bytes that describe its platform. Readers of those ignore what follows, so no format changes.
`doctor` warns of home's nodes that differ from whoever runs it. It cannot know a job's files, so it names the difference and not the path that would be refused.
Clouds are left out: nearly every one has other accounts, and `run` makes their file calls.
