# A temporary name stalls a job whose first node has had notice

- Status: fixed
- Test: `tests/bugs/files/temporary/a-temporary-name-stalls-a-job-whose-first-node-has-had-notice`
- Kind: slow
- Shows: after an eviction, the first temporary name that a moved rank uses takes 10 s, and further drains wait with it.
- Cause: the rank asks its first node whether a script has staged that name. Nothing told the asker that the node had asked to go, so it allowed for a restarting agent.
- Found by: a tester (a model), in [a record under waves](../overlapping-drains.md#a-record-under-waves)

## The fix

A drain's entry in the log names the nodes that have drained themselves, and the job remembers those on which ranks began. Such a node is taken to be off after 1 s of silence, until it answers.

| Option | |
|---|---|
| Do not ask such a node at all | It may live for minutes, and a file that is staged there would silently look absent. The script demands that stop |
| Shorten the wait for every drain | An operator drains a node in order to restart its agent, and its files outlast that. A notice takes them along in any case |
| Let each agent remember the drains that it has seen | A spare that joins later has seen none, and a wave uses a new spare each time |
| Wait for the relay to say that the host has gone | A stream to an absent host keeps trying, and tells nothing |

The 10 s remain after a silent loss, an operator's drain, and a drain that goes by a snapshot. The delivery of a job's files at its end waits as before.
