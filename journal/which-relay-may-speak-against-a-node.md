# Which relay may speak against a node

Any relay that answered the leader could call a node silent. Two testers' scripts replaced a relay as the manual says, and lost a cloud's healthy nodes within 20 s.

| Option | Outcome |
|---|---|
| A relay counts once any node has spoken to it | Not built: a file that reaches the nodes one by one would still lose the late ones |
| Only nodes that this life of the relay has heard | Not built: after a reboot of a whole domain, a dead node would never be given up |
| The relay stores the nodes that it has heard at its address | Built, and the script still failed. The relay had served before, and the node had since been told to drop it |
| The same, but void if the domain's relays have changed while it was down | Chosen |

A node that no live relay has heard has no relay, dead or alive. So its domain counts as cut off, which loses nothing.
Registrars also ignore a relay that is not listed.

The cluster file has no version, and people edit it. So a host with no relay does not choose between its file and the last news, but tries both.

## Cost and limits

If a node dies while all its relays are replaced or lose their state, its whole domain counts as cut off until it returns or its jobs give it up. At home a `drain` of that node, given meanwhile, does that.
A relay that is removed and listed again, both while it is down, still trusts what it remembers.
