# A console that was paused in `suspend` wakes and deletes the directory that its successor wrote

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-replaced-console-that-wakes-deletes-the-kept-directory`
- Rank: 2 (model-labelled)
- Group: custody
- Found by: a tester (a model)
- Kind: lost data
- Trigger: unusual
- Promise: `suspend` writes a directory, prints it and ends the job with 75; if it fails, the job runs on. Nothing from an abandoned timeline arrives afterwards, and a returning node does no harm.
- Shows: The first `suspend --to DIR` says "try again". The user clears DIR, and the second gives 0. When the paused node wakes, DIR, the job's only copy, is deleted.
- Cause: The old console's copy fails, and console/src/kept.rs:357 removes the directory by name.
- The tester's remedy: Write under a private name and rename when whole, after confirming tenure. Remove only that private name.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2. A race: it showed on three cores (`taskset`), and in none of three runs on 32
- Fix: a console holds its directory by descriptor, and removes it only while that has its own marker. The script also showed that `suspend` hung if a new console did not listen yet; it now asks again. See [the console's record](../the-consoles-record.md)
