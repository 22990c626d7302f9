//! The conversation between a rank and its node's agent, on a Unix stream socket.
//!
//! Both sides state how things stand, not what happened. A rank that finds a new agent, after a
//! restart or a move, says hello again and loses nothing.

use serde::{Deserialize, Serialize};

use crate::direct::{KeyRequest, KeyScope, Secret};
use crate::{
    AttemptId, Change, DomainId, Epoch, JobId, MemberId, Program, RankMap, RankSettings, SendMode,
    Timeline, WorldId,
};

/// The environment variable that holds a process's [`Ticket`], as [`Ticket::to_text`] writes it.
pub const TICKET_VARIABLE: &str = "CAUSEWAY_TICKET";

/// Tells one copy of a rank where its agent listens, and tells the agent which copy calls.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub job: JobId,
    pub member: MemberId,
    /// Random, and different for each copy of a moved rank.
    pub copy: u64,
    pub node_name: String,
    pub socket: String,
}

impl Ticket {
    pub fn to_text(&self) -> String {
        let Self { job, member, copy, node_name, socket } = self;
        format!("{}:{}:{copy}:{node_name}:{socket}", job.0, member.0)
    }

    pub fn from_text(text: &str) -> Option<Self> {
        let mut parts = text.splitn(5, ':');
        Some(Self {
            job: JobId(parts.next()?.parse().ok()?),
            member: MemberId(parts.next()?.parse().ok()?),
            copy: parts.next()?.parse().ok()?,
            node_name: parts.next()?.to_owned(),
            socket: parts.next()?.to_owned(),
        })
    }
}

/// The environment variable that holds a [`HostCard`], as [`HostCard::to_text`] writes it.
pub const HOST_VARIABLE: &str = "CAUSEWAY_HOST";

/// What a rank, its wrapper and its commands are told of their [`Host`](crate::Host).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostCard {
    /// The answer of `gethostid`. No other host of the job has the same.
    pub id: u32,
    /// How many of its ranks came before this one, and how many it had when this one started.
    pub place: u32,
    pub ranks: u32,
    pub is_small: bool,
    pub name: String,
}

impl HostCard {
    pub fn to_text(&self) -> String {
        let Self { id, place, ranks, is_small, name } = self;
        format!("{id}:{place}:{ranks}:{is_small}:{name}")
    }

    pub fn from_text(text: &str) -> Option<Self> {
        let mut parts = text.splitn(5, ':');
        let card = Self {
            id: parts.next()?.parse().ok()?,
            place: parts.next()?.parse().ok()?,
            ranks: parts.next()?.parse().ok()?,
            is_small: parts.next()?.parse().ok()?,
            name: parts.next()?.to_owned(),
        };
        (card.place < card.ranks).then_some(card)
    }

    /// What sets the names of a small host's POSIX message queues apart from the others on its node.
    pub fn queue_suffix(&self) -> Option<String> {
        self.is_small.then(|| format!("@{:x}", self.id))
    }
}

/// What a rank is about to share with others. It ties them for life, since a program that has done so once will again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shared {
    /// With the process that has this pid.
    Signals(u32),
    /// System V segments or semaphores, with all of its host.
    SystemV,
    /// A POSIX segment or semaphore that another process has made, with all of its host.
    Segment,
    /// The memory of the process that has this pid, or a pidfd for it.
    Process(u32),
    /// Message queues of either kind, with all of its host.
    Queues,
    /// With nobody yet: it has made a System V object of this kind and id, which would outlive its process.
    Made(u8, i32),
    /// A mapping of a file on NFS that it may store to, with all of its host. A client sends such pages whole.
    MappingOnNfs,
}

/// The answer to [`ToAgent::Tie`]. It takes one byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TieAnswer {
    /// No other rank is concerned.
    Alone,
    /// No move or rollback will part them from now on.
    Tied,
    /// One of them is being copied. Ask again.
    Undecided,
    /// A move or a rollback has put them out of each other's reach.
    Parted,
}

/// Identifies a call of `MPI_Barrier` in a program's code, the same in every process that runs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CallSite(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToAgent {
    /// The first message on each connection. The state's epoch says which changes the rank lacks.
    Hello {
        ticket: Ticket,
        state: RankState,
    },
    State(RankState),
    /// Follows each hello, and comes again when it changes.
    Cores(crate::cores::Demand),
    /// Asks for a new world. Sent again on each new connection until it is answered.
    Spawn(SpawnRequest),
    /// Asks for a [`ToRank::Key`] for itself and its peer. It may get no answer.
    Key(KeyRequest),
    /// It waits until the ranks that it is tied to share its node. Sent again while that lasts.
    Parted,
    /// Answers [`ToRank::Ask`], in the encoding of the crate that asked.
    Answer {
        question: Question,
        answer: Vec<u8>,
    },
    /// In place of a hello, from a rank that was frozen and finds its node's fence gone from the state directory.
    /// The answer is one byte, which brings the fence's descriptor unless the node has none.
    FenceWanted(JobId),
    /// In place of a hello, from any thread or wrapper of the rank whose ticket has this `copy`.
    Tie {
        job: JobId,
        copy: u64,
        shared: Shared,
    },
    /// In the same way: the rank enters or leaves its handler for `SIGTERM`. The agent hangs up once it has noted that.
    Sigterm {
        job: JobId,
        copy: u64,
        is_in_handler: bool,
    },
    /// In the same way: the rank has failed, whatever it or its wrapper exits with. One byte says that this is noted.
    Failing {
        job: JobId,
        copy: u64,
    },
    /// Why it does not gather for this join or leave, in words for the user.
    Objection(AttemptId, String),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RankState {
    /// The newest epoch that the rank has adopted.
    pub epoch: Option<Epoch>,
    pub stage: Stage,
    /// The latest [`MoveWarning`] that it has acted on.
    pub warned_of: AttemptId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Running,
    /// A joiner in its first barrier.
    Waiting(CallSite),
    /// Every rank of the world is in the same barrier, and this one stays until the attempt is decided.
    Gathered(AttemptId),
    /// In `MPI_Finalize`, with all that it sent confirmed or returned.
    Finalizing,
    /// A leaver whose ledgers and last messages are confirmed.
    Drained,
    /// In `MPI_Abort`, or after a fatal error.
    Aborted(i32),
    /// Every rank of the world stays in a barrier, for a join or leave that has yet to be offered.
    Held,
    /// As `Finalizing`, or past that call, in a process that stays in its job since it may open another session.
    Resting,
}

impl Stage {
    /// Whether the rank has finished with MPI.
    pub fn may_exit(self) -> bool {
        matches!(self, Self::Finalizing | Self::Drained | Self::Resting)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SpawnRequest {
    /// Counts this member's spawns, so that a repeated request starts nothing twice.
    pub serial: u32,
    pub parts: Vec<SpawnPart>,
    /// What the children's library needs to find its parents.
    pub greeting: Vec<u8>,
}

impl SpawnRequest {
    const BYTES_MAX: usize = 2 << 20;

    pub fn check_size(&self) -> Result<(), String> {
        let fits = crate::codec::encode(self).len() <= Self::BYTES_MAX;
        fits.then_some(()).ok_or(format!("a spawn request has at most {} bytes", Self::BYTES_MAX))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SpawnPart {
    pub program: Program,
    pub count: u32,
    /// A domain's name. The default is the parent's.
    pub domain: Option<String>,
}

/// What an agent can ask a rank while it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Question {
    /// What a move would carry, and what would stop it.
    Survey,
    /// Compute time, traffic and waits, for placement.
    Profile,
    /// What the rank waits for now, as a [`Wait`].
    Waits,
    /// Whether its keeper, whose watcher has this name, sees its file calls from now on. The answer is a
    /// `Result<(), String>`.
    Watch(u64),
    /// How many sends and collective calls the program has made, as a `u64`.
    Calls,
    /// As `Profile`, with only the clocks and calls.
    Clocks,
    /// As `Survey`, just before the stop of a snapshot that has had one. It looks no name up at home.
    SurveyAgain,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    /// How long it has been in a blocking call, which is zero outside one.
    pub age: std::time::Duration,
    pub description: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToRank {
    /// The answer to a hello. The descriptors of the node's segment come with it.
    Welcome(Welcome),
    /// The first epoch of a rank that has none. A joiner gets the one that admits it.
    Map(RankMap),
    /// The next epoch.
    Change(Change),
    /// The epoch of the rollback that restored this rank. Those since its snapshot were abandoned.
    RolledBack(RankMap),
    /// Follows the changes that it speaks of. Each connection gets one, as soon as the rank is up to date.
    Notice(Notice),
    /// The other ranks that are attached to this node's segment, and their slots.
    Neighbours(Vec<(MemberId, u32)>),
    /// Answers a demand, and comes again when other ranks' demands change it.
    Cores(crate::cores::Allotment),
    /// The domains that this node cannot reach now.
    Cut(Vec<DomainId>),
    /// Where the other nodes of its domain reach this node.
    Address(std::net::IpAddr),
    /// A relay or a connection has failed, so frames in flight may be lost.
    Disrupted,
    /// For a direct session of which this rank is the sender or the receiver.
    Key(KeyScope, Secret),
    /// Follows the change that seats the new world.
    Spawned {
        serial: u32,
        outcome: Result<WorldId, String>,
    },
    Ask(Question),
    /// Stop, and write an image to the descriptor that comes with this message.
    Freeze(AttemptId),
    /// In place of a welcome: another process has used this ticket.
    Taken,
    /// In place of a welcome: the process has no keeper, so the job counts it as dead.
    Orphaned,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    pub settings: RankSettings,
    /// This rank's place in the node's segment.
    pub slot: u32,
    pub node_name: String,
    /// Ranks that share this node's cores, and those cores: whether spinning can pay.
    pub ranks_on_node: u32,
    pub cores: u32,
    /// The value of `MPI_APPNUM`.
    pub program_number: u32,
    pub origin: Origin,
    pub timeline: Timeline,
}

/// How a rank came into its job.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Origin {
    /// `run` started it.
    Founder,
    /// `join` started it. It has no map until it is admitted, and will then have this rank and world size.
    Joiner {
        rank: u32,
        size: u32,
    },
    Spawned {
        greeting: Vec<u8>,
    },
}

/// Where the epoch protocol stands, as far as a rank must know. New fields go last, where the ranks of a job that the
/// last release kept pass them over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Notice {
    /// A join or leave that waits for the ranks to gather.
    pub offer: Option<Offer>,
    /// A join or leave is undecided, and may still be staging.
    pub is_resizing: bool,
    /// Names the job's last request, if a spawn pushed it aside and its next try is not decided.
    pub pushed_aside: Option<u64>,
    /// A move that may be committed at any moment.
    pub moving: Option<MoveWarning>,
    /// Every attempt up to this one is decided.
    pub decided: AttemptId,
    /// Every leaver of the epochs up to this one has drained, or is named in a failure.
    pub drained: Epoch,
    /// Nobody needs this rank any more: `MPI_Finalize` may return, and a leaver may exit.
    pub dismissed: bool,
    /// Replaces the mode that the rank was welcomed with.
    pub sends: Option<SendMode>,
    /// Every rank of its world has called `MPI_Finalize`, so one that is [`Stage::Resting`] may return from it.
    pub is_world_finalized: bool,
    /// Ranks are about to stop for a snapshot, or its mark has yet to come. Frames go through the agents, which hold
    /// them for a rank that cannot take them.
    pub awaits_mark: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Offer {
    pub attempt: AttemptId,
    pub change: Change,
    /// Where the joiners wait. A leave takes any barrier.
    pub site: Option<CallSite>,
}

/// No move is committed until each rank that runs has said that it has its warning.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MoveWarning {
    pub attempt: AttemptId,
    pub targets: Vec<(MemberId, DomainId)>,
}
