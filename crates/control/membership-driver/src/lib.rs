//! Runs the epoch protocol's parts over the mesh: a [`Follower`] in each agent, an aggregator in each
//! relay ([`run_aggregator`]) and a [`Client`] in each command. The logic is in `causeway-membership`.

mod account;
mod aggregator;
mod client;
mod clock;
pub mod drain;
mod follower;
mod links;
mod parcel_transport;
mod questions;
pub mod recordings;

pub use account::Account;
pub use aggregator::run_aggregator;
pub use client::{Client, JOB_FORGOTTEN, NoLeader};
pub use clock::Clock;
pub use follower::{Capacity, Follower};
pub use links::Links;
pub use questions::ask_agent;

/// A relay's service for its domain's agents.
const FEED_SERVICE: &str = "control/feed";

/// An agent's service for the others of its domain.
const PARCEL_SERVICE: &str = "control/parcel";

/// A registrar's service for relays.
pub const AGGREGATOR_SERVICE: &str = "control/aggregator";

/// A registrar's service for commands.
pub const COMMAND_SERVICE: &str = "control/command";
