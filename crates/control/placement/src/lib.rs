//! Who goes where. Pure functions from what the user asked, the cluster's nodes and the job's rank
//! map, to seats and changes.
//!
//! [`Pool`] places ranks by count alone. To do better, a [`Profiler`] counts in each rank, a [`Watch`]
//! of those makes a [`Workload`], and [`ResizePlanner::plan`] searches for the placement that runs it fastest.

mod clusters;
mod condition;
mod forecast;
mod names;
mod packing;
mod planner;
mod pool;
mod prices;
mod profile;
mod refit;
mod request;
mod review;
mod seating;
#[cfg(test)]
mod testing;
mod watch;
mod workload;

pub use clusters::ties;
pub use condition::{NodeReading, median};
pub use forecast::{Forecast, LinkEstimate, LinkModel, Transfer};
pub use names::NamedTarget;
pub use planner::{BURST_USUAL, GAIN_MIN, RankNeeds, ResizePlanner};
pub use pool::{Availability, Node, Pool};
pub use prices::Prices;
pub use profile::{FileHabits, Group, Peer, Profile, Profiler, READING_GAP_MAX, Tally};
pub use request::{Leaver, Ranks, Relocation, Share};
pub use review::{Expectation, Speed};
pub use seating::with_counts;
pub use watch::Watch;
pub use workload::{Observation, Workload};

/// The most ranks that one request may name.
pub const RANKS_MAX: u32 = 1 << 20;

/// Why a request fits neither the cluster nor the job.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlacementError {
    #[error("there is no domain {name:?}; the cluster has {known}")]
    UnknownDomain { name: String, known: String },
    #[error("there is no domain or live node {name:?}; the cluster's domains are {known}")]
    UnknownPlace { name: String, known: String },
    #[error("{name:?} may be any of {matches}; name one of those")]
    Ambiguous { name: String, matches: String },
    #[error("{0} is one node, so it takes no count")]
    CountedNode(String),
    #[error("node {0} is drained; `causeway undrain` lets it take ranks again")]
    Drained(String),
    #[error("the live nodes of {0} are drained or not this job's; name a node to offer it")]
    NoOwnNodes(String),
    #[error("domain {0} has no live node: start an agent there, and see `causeway status`")]
    NoNodes(String),
    #[error("domain {domain} has {have} such nodes, not {asked}")]
    TooFewNodes { domain: String, asked: u32, have: usize },
    #[error("say how many ranks go to {0}, as in {0}:8")]
    NoCount(String),
    #[error("--on places {placed} ranks, but the job has {size}")]
    WrongTotal { placed: u64, size: u64 },
    #[error("a job can have at most {RANKS_MAX} ranks")]
    TooManyRanks,
    #[error("there is no rank {rank}: the job has {size}")]
    NoSuchRank { rank: u32, size: usize },
    #[error("rank {0} is named twice")]
    NamedTwice(u32),
    #[error("the job has no rank in {0}")]
    NoRanksIn(String),
    #[error("the job has only {have} ranks in {domain}")]
    TooFewRanks { domain: String, have: usize },
    #[error("no rank would be left; use `causeway cancel` to end the job")]
    NobodyLeft,
    #[error("no node would be left for the job; `causeway grow` or `move` offers it others")]
    NowhereLeft,
}
