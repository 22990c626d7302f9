# The shape of `membership`

## The problem

A review of 6ecf0dcb counted what a newcomer would meet in this crate:

- `Job` had 191 methods in 17 files, and `Coordinator` 121 in 19. Any of them could touch any field.
- 42 fields were marked for old log formats, and 17 calls of `began_before_format_8` gave events two meanings, without saying which.
- Nothing asserted an invariant.
- `Link`, `Mark`, `Shelf`, `Ballot` and `Amendment` each named two or more types.

All of it had to change with no change of behaviour, and with logs 1 to 8 still opening whole.

## How we knew that nothing changed

The stored samples barely touch the rules that differ between formats. So there were three checks, all taken before the first edit:

| Check | Kept |
|---|---|
| A hash of what commands and nodes read from each job of the nine stored logs | Yes: `each_stored_log_adds_up_to_the_same_jobs_as_ever` |
| A hash of the whole encoded registry of each of those logs | No. Any new field of the unreleased format changes it |
| 6,000 walks of random events, 1,500 in each of formats 6 to 9, in which 102,436 events fitted. After each, the encoded registry and a dozen queries went into a hash | No, for the same reason. It also logs sequences that no leader would |

All three were the same after the change of formats, and after the split of `Job`.

## Old logs

| Option | Outcome |
|---|---|
| Replay an old log by old rules once, and store a registry with no format | Not safe. Each registrar converts its own file, and each has compacted at another entry. One would apply an event by the old rules that another, catching up from its peer, applies by the new. A job that is live across the upgrade has events on both sides |
| Rewrite old events into today's | Not safe. A job's hash chain covers each event's bytes, and agents compare it with their bookmarks. A rewritten log would look like a fork |
| Frozen copies of the old types, with `From` | Postcard nests with no names, so each container from `Registry` down to `Intent` needs a copy, for each format that changed it. Not built |
| A deserializer that looks missing fields up by struct and field name | The names would be strings, so a rename would break old logs with no compile error. Not built |
| **One list of stored fields for each struct, and one name for each rule** | Chosen |

`formats/layouts.rs` lists the stored fields of 15 structs, with the format that added each, and generates both directions of serde. The compiler rejects a list that lacks a field. By itself this takes the marks off those structs, and frees their order in memory from their order on disk. Without that, `Job` could not have been split.

`formats.rs` has `LogFormat`, with twelve named rules. It is the only place that compares a job's format with a number.

What is left, and why:

- Live code still branches on those rules, for the reason in the first row. They can go when a release stops reading formats 7 and 8, by deleting a method and following the compile errors.
- `Protect::GiveUp` is only in old logs. Variants are stored and hashed by position, so it stays.
- Three fields of enum variants keep their attribute, and `ImageSets` reads its old form itself. So do the types of other crates that are stored, such as `JobSpec`.

## `Job`

| Part | Owns |
|---|---|
| `Epochs` | The first remembered map, the changes since, and the current map |
| `Members` | Members' numbers, their living copies, and the leavers |
| `JobNodes` | Hosts, offered nodes, names, founders, and finished and noticed nodes |
| `Spawns` | Spawned programs, greetings, and answers |
| `Attempts` | Open resizes, their numbers, and verdicts |
| `Signals` | Signals and their scopes |
| `Protection` | Snapshots, the rollback, and the shelf |

The first two, and `Spawns`, are contiguous on disk, so their fields are private. The others' fields are open to the crate, since their layout names them. `Job` keeps the rules that span parts, such as a rollback, and forwards the public queries. So it has about as many public methods as before. Handing out the parts instead would have changed calls in every crate that reads a job.

## `Coordinator`

A count of the fields that each method reaches, through all that it calls, showed that 79 of 140 only read the log, the relays' word and the clock, or kept the leader's notes on nodes. They now belong to `ClusterView`, which can propose nothing and answer nobody. `Outbox` owns the orders, and knows which records of jobs are not yet committed. `LateNodes` has its own methods. The coordinator keeps the commands' requests and each job's timers.

The files still go by subject, so one may have methods of both types. A type for each subject, such as offers or rollbacks, was rejected on reading: a rollback's plan needs offers, offers need drains, and each type would have borrowed nearly the whole view.

## Names

| Was | Is |
|---|---|
| `messages::Link` | `LinkEvent` |
| `Mark`, of a job's log | `VersionHash` |
| `Mark` and `Marks`, of drains | `NamedDrain` and `DrainsByName` |
| `Vigil` | `ObserverClock` |
| `Shelf`, of parcels | `ParcelCache` |
| `Held`, `Loss`, `Level`, `Lateness` | `PendingRequest`, `Incident`, `SnapshotLevel`, `LateNodes` |
| `PidClaim` | `PidRequest` |
| The driver's `Courier`, `Trail`, `Wish` | `ParcelTransport`, `FeedPosition`, `RecordingRequest` |
| The registrar's `Amendment`, `Ballot`, `Member` | `LogWrite`, `TermState`, `RaftMember` |
| The registrar's `Recovery`, `Standing`, `Stranding` | `CatchUp`, `PeerStatus`, `StepDown` |

A *shelved* job keeps its word, which users read. Common words such as `Event`, `Request` and `Report` stay, since their crate's name tells them apart.

## Invariants

`invariants.rs` has 30 conditions, each with a sentence as its name. Debug builds and the model checks assert them after every event and record, and the simulator does so in any build. A release daemon does not: the check walks all ranks, and an entry that broke one would stop all registrars, and stop them again at each restart. The job's check stands back while a bug is planted, so that the planted tests still show that their own checkers work.

The model checks and the simulator's seeds broke none. The random walks broke one, twice: *only safe snapshots are shelved*. If `Written` is logged during a rollback, and the job is then shelved, the shelf takes the snapshot as it was when the rollback began, which is still in memory. `Job::apply` accepts that order, but the leader takes no step of a snapshot during a rollback, so no log has it. The invariant stays, for the day that somebody lets writes finish during rollbacks.

Two guesses at invariants were wrong on reading. Two running jobs can share a name, since a job that has finished frees its name and may still roll back. And a doomed job can have an open attempt, if it is cancelled on its shelf.
