# What ranks that are copied together settle

Each rank settled its temporary files and its clocks alone. A reader of a neighbour's private scratch file got a copy or nothing, and
two ranks of one host got monotonic clocks that were milliseconds apart. Testers (models) showed both.

## Votes

A stopped rank already sends its agent a list of holdings, and gets a role for each once its company stands still. That list now has
votes too: a subject and a number. The answer is the company's highest number for the subject. No record changes its layout, so the library
inside an older image still understands its agent.

| Subject | Number | Use of the result |
|---|---|---|
| A temporary file or directory | 1 from its writers, 0 from who has it open or mapped as shared | A reader counts it as its own output from then on. The first new copy puts it in place, and the others find it, as two writers always have |
| A clock, known by its offset from the machine's | The rank's reading | Every image holds the last reading. The target dates all of an attempt's images by the first that arrives, so each gets the same offset, and no clock goes back |

Options that were weighed and not built:

- One carrier for each temporary file, as for segments. A taker waits for its carrier, but an open directory ties nobody, so a rollback that parted them would hang.
- Carrying every open private file. That would send keys to a cloud.
- Anchoring the clocks to the wall clock. Two nodes' wall clocks differ, so the monotonic clock could go back.

## Mappings

A read-only mapping of a file without a name gets a memfd behind it in the new copy. A private mapping of a carried file, with no written page, is mapped again from that file.
`views.c` among the mover's tests writes at seeded places and reads through every view, unmoved and through thirty moves. It covers one rank's nameless files; the bugs' scripts cover named files and two ranks.

## Costs

None was measured.

- Each reader's image holds the neighbour's file, and the first survey does not count that.
- A rank with temporary files waits until the others of its node have stopped.
- If ranks come to one target from two nodes, the clocks of those that stopped later gain up to the difference, once.

## Left open

- A nameless file outside `/dev/shm` that two ranks hold is still each rank's own, so the lease probe stays.
- A private mapping with written pages is still cut off from its file, and a writable one of a closed, nameless file stays anonymous.
- Ranks that share no memory and have no temporary file do not vote, and keep a clock each.
