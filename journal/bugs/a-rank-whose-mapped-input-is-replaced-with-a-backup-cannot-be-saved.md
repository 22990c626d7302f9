# A rank whose mapped input is replaced, with a backup, cannot be saved

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-rank-whose-mapped-input-is-replaced-with-a-backup-cannot-be-saved`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: Read-only shared mappings follow a rank.
- Shows: A home rank maps `data` and closes it. After `ln data data~; mv new data`, every snapshot is refused.
- Cause: That of [a renamed input in a cloud](a-cloud-rank-whose-mapped-input-is-renamed-cannot-be-saved-or-moved.md), whose fix covers it.
