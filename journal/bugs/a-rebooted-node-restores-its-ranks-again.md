# A node that reboots just after a rollback restores its ranks again, and messages come twice

- Status: fixed
- Test: `an_agent_that_a_rollback_does_not_name_restores_nothing`
- Rank: 2 (model-labelled)
- Group: restart
- Found by: the simulator, at seed 9001195 of `--protected` in 2b934b00
- Kind: wrong answer
- Trigger: unusual
- Promise: Each message is delivered exactly once.
- Shows: A rank goes back to its image with no rollback, and sends again what it had sent.
- Cause: A bookmark is not synced, so a rebooted node believes any relay. One that lags shows the rollback's last step. The node restores its ranks, and releases them when it catches up. 953f10fe has the same code, and the same gap in a long move. That is read: the seed does not carry over, and the real programs have not shown it.
- Fix: Only the life of an agent that the log names may restore. A plan lists the agents that differ from its snapshot's, so it stays small. Any other life asks for a new rollback, which counts against nothing. In a long move the leader names it anew.
- Not chosen: Syncing the bookmark, which an empty or old disk defeats.
