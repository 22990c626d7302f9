# Delivering temporary files, and naming scratch directories

Testers (models) showed 23 ways in which a moved rank's temporary files were lost or came home changed, nearly all with status 0 and no fault. They had three causes:

- The sender went by its log of claims, and the instance was then deleted unless a mark kept it. A lost log, a leaver, a wrong path or a full disk each meant "nothing to send".
- The first node could not tell a rank's change from a script's, so it took whatever came, with only bytes, mode and time.
- The agent, the mount, the keeper and the first node each resolved a scratch directory's path, and a missing one lay in the agent's state.

## Delivery is a merge of three versions

When a mover stops, its first node notes a fingerprint and a seal of each file that it takes along. At the end the sender walks the instance and offers each name.

| The rank | A script | Outcome |
|---|---|---|
| Left it alone | Did anything | Nothing is sent. If the file is still there and sealed, digests confirm that, since `cp -p` keeps size and time |
| Changed or removed it | Left it alone, or changed it before the rank overwrote it | Replaced or removed |
| Changed or removed it | Broke only the seal, as an idle `chmod` does | The same, and old bytes that the new file lacks are set aside |
| Changed it | Changed it later | Both stay, `run` says where, and exits 1 |

An instance goes only if every name was confirmed, or a second walk finds nothing of its ranks' in it. The confirmation is held in memory: a mark needs an inode, and losing it only keeps more.

| Option | Verdict |
|---|---|
| The images' own placer | Not used. It holds a whole file in memory, runs inside the rank, and trusts its input, which here comes from a cloud. `tests/moves/trees.rs` holds the two to the same result |
| Send all that the walk finds | It would bring back inputs that a script has removed. The records inside the instance say which files were only placed |
| A digest at each departure | It would read every file again while the job stands still. Without it, a change that keeps size and time is missed if a script has changed or removed that file too |
| Keep the limit of 256 MiB | Either the result stays on a machine that is switched off, or spill fails an ordinary job. The limit is gone |
| Fail whenever a file stays | Small hosts that each leave one name, and a first node that is off, are ordinary. Those are only reported |
| Keep the ticket's key in `/var/tmp` | Cleaners remove it. It is derived from the agent's name and private key, and the state remembers it through a change of credentials |

A wrong guess: that the rollback's marks could stand in for lost claims. More seeds of that test left removed files and old modes at home, so keepers mark removals too, and the instance holds the claims that a rank came with.
They also showed that an image listed the old names below a directory that had become a link, which refused the move.

**The price:** a job ends only when its files are home, at 1 MiB a round trip, which is 17 MB/s for each host at 60 ms (computed, not measured). That includes spill, and `suspend` waits for it too.
An unchanged file is read once on each side. A cut is waited for.

## Removals

Five scripts showed removals that were lost with status 0, and replacements that failed needlessly. A denied `Step::Remove` reported success, and it was denied wrongly in three ways.

| Denied because | Now |
|---|---|
| The file was staged after the host began | The guard's question before a removal or rename carries a hash of the rank's version. If the first node has that, it marks its seal, as for an overwrite. This adds a round trip only for a link to a directory |
| It was a link, and only regular files could count as untouched | Any kind of file does, which also covers links inside a renamed directory |
| Taking one of its names had changed its time of change | The receiver notes the seal that its own call leaves, and a file with that seal stays replaceable |

A removal that is still denied has the refusal `Unremoved`, and `run` exits 1. It keeps no instance and holds no machine, since there are no bytes to fetch. A small host's is ignored: it never had the node's file.

| Option | Verdict |
|---|---|
| Mark whatever has the name, as for an overwrite | Not built. The claim comes before the guard's check. If that stops the job for a script's newer file, the mark would let the rank's older copy replace it |
| Judge all names before touching any | Not built. Names come in batches, each of which may be repeated, and the first node keeps no state between them. A verdict that outlives a batch would also miss an edit in between |

The price: if a moved rank makes and removes a name, and another process then makes it on the first node, the job exits 1 though nothing is wrong. The first node cannot tell that from a file which the rank has removed and a script has changed.

## A scratch directory has one name

The console resolves each once. Ranks under a view follow home's links, so the node's directory is mounted where those lead. If the node lacks it, it is made inside another temporary directory that holds its path, or else in the job's store in `/var/tmp`.
An entry in that store records the choice, so an agent with no state, or one that the job has left, finds the same. A held descriptor would have died with the agent.

## Read from the code, and not closed

- First nodes may resolve a scratch directory otherwise than the console's machine. Deliveries translate that. Images do not, so a rank with files there may be refused its move, and one that wants a staged file is stopped.
- A ticket that its node cannot verify, after both its state and its credentials have changed, is answered as by a node that is off.
- The log does not hold a failed delivery, so only `run`'s own status shows it.
- A new file does not inherit the default access list of a staged directory.
