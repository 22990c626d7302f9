# A moved rank's file calls wait for home whenever a neighbour has had a message

- Status: fixed
- Test: `tests/bugs/files/served/a-moved-ranks-file-calls-wait-for-home-at-each-message-of-a-neighbour`
- Rank: 2 (model-labelled)
- Group: `single`
- Found by: a tester (a model)
- Promise: A cloud rank asks home about a file again only after it has had news itself.
- Shows: Nearly each opening of an unchanged input takes a round trip. Ranks that start in the cloud do not wait, nor did moved ones before they had a parent.
- Cause: That parent leads a session of its own, so a rank and its keeper are in two. The fence knows a rank by one session, and gives the other the whole node's horizon. What the keeper did was not counted as the rank's either.
- Fix: A seat holds both sessions. The library in stored images fixes a seat's size, so the count of waits gave up half of its word. Two seats for a rank would have left room for only 120 ranks.
- Also read, and right: what else finds a rank's processes goes by descent. A lost keeper's session still holds the namespace's first process, whose death ends the rest.
- Repeats: 3 of 3 at 47ae5043; the control is right.
