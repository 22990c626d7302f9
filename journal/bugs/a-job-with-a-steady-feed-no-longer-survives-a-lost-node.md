# A job with a steady feed no longer survives a lost node

- Rank: 1 (model-labelled)
- Kind: the job ends where it could go on, and no snapshot helps
- Takes: default settings, a feed that appends a record a second to forcing that the model keeps open (or, with `FEED=files`, adds a file that it waits for with `glob`), and a lost node
- Promise: R1. docs/undo.md states both rules, but says that a new snapshot follows and only a rollback across the change stops. Here every snapshot is useless within a second
- Shows: status 1, after a warning and an extra snapshot every 4 s or so. No byte that the job had read has changed, and its results do not depend on timing
- Repeats: 3 of 3 for each feed; the controls pass (1 of 1 each)
- The tester's cause: `check_open` (30e20df2) takes an append for a change, and `is_newcomer` (78f61c88) every awaited file for one that comes too soon (read, not proved)
- The tester's idea for a fix: let a rollback go on, with a warning, if an open file has only grown (hash its old bytes, or its head and tail), or if names have only been added. The replay is then a run that was slower than its feed. Or replay the listings in their order
- Regression: yes: `before` is right (2 of 2 for each feed)
- Found by: the clients tester (a model)
