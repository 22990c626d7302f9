//! Which open calls all their members have started. Only those can end while the ranks stand in a barrier.

use std::collections::BTreeMap;
use std::sync::Arc;

use causeway_wire::MemberId;

use super::prepare::Manner;
use super::{first_word, start_maximum, words};
use crate::communicator::{self, Channel, Context};
use crate::runtime::Library;
use crate::{Communicator, Result};

/// A collective call that has not ended on this rank.
pub struct OpenCall<'a> {
    pub(super) communicator: &'a Communicator,
    pub(super) manner: Manner,
    pub(super) number: u64,
}

impl OpenCall<'_> {
    /// Names the calls of one communicator in one manner, alike on all members. It is never 0.
    fn series(&self) -> u64 {
        self.communicator.context.channel(Channel::Collective) + self.manner as u64
    }

    fn holds_any(&self, members: &[MemberId]) -> bool {
        members.iter().any(|&member| self.communicator.contains(member))
    }
}

/// For each series, the number of the last call that all its members have started.
#[derive(Default)]
pub(crate) struct Started(BTreeMap<u64, u64>);

impl Started {
    pub fn includes(&self, call: &OpenCall) -> bool {
        self.0.get(&call.series()).is_some_and(|&last| call.number <= last)
    }
}

/// Collective over `world`. It takes one round, and one more for each series in which some rank has a call
/// open that holds one of `members`.
pub(crate) fn started_by_all(
    library: &mut Library,
    world: &Arc<Communicator>,
    members: &[MemberId],
) -> Result<Started> {
    let (mut started, mut series) = (Started::default(), u64::MAX);
    while series != 0 {
        let mut engine = library.engine();
        let open = engine.open_collectives().filter(|call| call.holds_any(members));
        let next = open.map(|call| call.series()).filter(|&next| next < series).max();
        // The greatest of the complements is the complement of the least.
        let ballot = words(&[next.unwrap_or(0), started_here(series).map_or(0, |count| !count)]);
        let request = start_maximum(&mut engine, world, ballot.clone())?;
        library.wait(request).into_result()?;
        started.0.insert(series, !first_word(&ballot.slice(8, 8)));
        series = first_word(&ballot);
    }
    Ok(started)
}

/// `None` if this rank is no member, or has made all its calls and freed the communicator.
fn started_here(series: u64) -> Option<u64> {
    let (context, manner) = Context::of_collective_channel(series)?;
    let communicator = communicator::find(context)?;
    let agreed = communicator.collective.lock();
    let is_persistent = manner == Manner::Persistent as usize;
    if is_persistent { Some(agreed.starts) } else { agreed.sequences.get(manner).copied() }
}
