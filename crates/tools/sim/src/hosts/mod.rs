//! The hosts: each wraps the real logic of its role, as its daemon does.

mod command;
mod console;
mod controller;
mod node;
mod rank;
mod registrar;
mod relay;
mod steps;
mod teller;

use std::time::Duration;

use causeway_membership::messages::LinkEvent;
use causeway_wire::HostId;

pub use self::command::Command;
pub use self::console::Spool;
pub use self::controller::Controller;
pub use self::node::{Archives, Frame, Node, NodeEvent};
pub use self::rank::Rank;
pub use self::registrar::Registrar;
pub use self::relay::Relay;
pub use self::teller::Teller;
use crate::network::Wire;
use crate::world::Context;

/// `now` is the host's own clock, which differs from every other by up to an hour.
pub trait Host {
    fn period(&self) -> Duration;

    /// Starts its daemon afresh, and gives the hosts that it dials.
    fn start(&mut self, context: &mut Context, now: Duration) -> Vec<HostId>;

    fn tick(&mut self, context: &mut Context, now: Duration);

    fn link(&mut self, peer: HostId, link: LinkEvent<Wire>, context: &mut Context, now: Duration);
}

/// Gives a link's event the type of its conversation.
macro_rules! typed {
    ($link:expr, $variant:ident) => {
        match $link {
            LinkEvent::Up => LinkEvent::Up,
            LinkEvent::Down => LinkEvent::Down,
            LinkEvent::Message(Wire::$variant(message)) => LinkEvent::Message(message),
            LinkEvent::Message(_) => {
                unreachable!("the roles of its two ends fix what a link carries")
            }
        }
    };
}
use typed;
