# A hostile cloud that has one of a burst's ranks can run code at home, and read the key of home's agents

- Status: fixed for the keys; the rest is a stated limit
- Test: `tests/bugs/security/clouds/a-burst-jobs-cloud-rank-spawns-a-shell-at-home`
- Rank: 2 (model-labelled)
- Found by: a tester (a model), reviewing [the fix for jobs that have only clouds](cloud-rank-spawns-a-shell-at-home.md)
- Promise: A cloud gets nothing of home that is not served.
- Cause: ranks at home run as the agent's user, and a cloud chooses what they run: by a spawn, by the program in the job's directory, or by the memory of a rank that comes home.

## Why the code cannot be kept out

The fixer and the tester agree that no rule for spawns closes this. Home's ranks could be kept from the key, by an account of their own or a mount namespace that hides the credentials and the agent's entries in `/proc`. That is untried. It needs namespaces or privileges on every home node, and leaves the user's own files in reach.

A run confirmed that no spawn is needed. A rank in east could not open a file of mode 600 that only home has. Its node ran `drain --self`, the rank came home, and the same `fopen` succeeded.
Home cannot tell an honest rank's memory from another's, and an honest one must get at home what it would have got there. Hiding the credentials would not pass the test either, whose copy of the key is among the user's own files.
What would close it is to confine every rank at home to the paths that a cloud is served. That fails ordinary programs which work at home today, so it was not built.

## How it ended

A cloud still runs code at home as the ranks' account, which the README's limits say. That account now has [no key](../clouds-code-at-home.md#keys-that-ranks-could-read) in reach.
The script makes the same spawn, on agents that start as the package's do, and looks for the key where the manual puts it. It no longer plants a copy among the user's own files, which no product can hide.
