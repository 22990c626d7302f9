# Keys in Base64 are served

- Status: fixed
- Test: `tests/bugs/security/clouds/keys-in-base64-are-served`
- Rank: 3 (model-labelled)
- Group: trust
- Found by: a developer (a model)
- Promise: a cloud cannot take a key from the job's directories (the old manual's `security.md`).
- Shows: a cloud's rank reads credentials that lie there in Base64, as cloud-init and Kubernetes carry files.
- Cause: (proved) only the PEM text was searched for.
- Fix: a text's lines are joined, and searched for the three alignments of the same mark. See [the limits of trust](../limits-of-trust.md) for other encodings.
