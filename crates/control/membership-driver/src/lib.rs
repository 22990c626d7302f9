//! Runs the epoch protocol's parts over the mesh: a [`Follower`] in each agent, a herald in each
//! relay ([`run_herald`]) and a [`Client`] in each command. The logic is in `causeway-membership`.

mod client;
mod clock;
mod courier;
pub mod drain;
mod follower;
mod herald;
mod links;

pub use client::{Client, NoLeader};
pub use clock::Clock;
pub use follower::{Capacity, Follower};
pub use herald::run_herald;
pub use links::Links;

/// A relay's service for its domain's agents.
const FEED_SERVICE: &str = "control/feed";

/// An agent's service for the others of its domain.
const PARCEL_SERVICE: &str = "control/parcel";

/// A registrar's service for relays.
pub const HERALD_SERVICE: &str = "control/herald";

/// A registrar's service for commands.
pub const COMMAND_SERVICE: &str = "control/command";
