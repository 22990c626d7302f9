//! Which messages a partitioned receive takes on a world that may shrink.
//!
//! Requests pair in the order of their making, and that order starts again at each shrink. So a message or
//! a receive that spans one has lost its partner. If the receiver has had one request at a time for that
//! sender and tag, and the sender has [kept their order](super::overtaking), its receives take the messages
//! in order. Otherwise nothing says which request stands for which, and the receive fails.
//!
//! A death can make a program give a step up. So after one, a new request takes an old one's messages only if
//! the program has tried to start that.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::{Arc, Mutex, Weak};

use causeway_endpoint::Envelope;
use causeway_wire::MemberId;

use super::overtaking;
use crate::communicator::{self, Channel, Context};
use crate::handle::locked;
use crate::{Communicator, Result};

/// A request's place among those of its pair and tag.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ordinal {
    /// The epoch of the last shrink that both ends have been through, or zero.
    pub generation: u32,
    /// From one.
    pub order: u32,
}

impl Ordinal {
    /// Set in the contexts that spell a place out. Those of other communicators are hashes.
    const SPELT: u64 = 1 << 63;
    const ORDER_SHIFT: u32 = 3;
    const GENERATION_SHIFT: u32 = Self::ORDER_SHIFT + u32::BITS;

    /// Counts a request that is being made.
    pub fn next(on: &Communicator, sending: bool, peer: Option<MemberId>, tag: i32) -> Self {
        let order = on.origin().count(Context::of(&("partitioned", sending, peer, tag))) as u32;
        Self { generation: peer.map_or(0, |peer| on.generation(peer)), order }
    }

    /// It lies between the earlier generations and this one.
    pub fn before_generation(self) -> Self {
        Self { order: 0, ..self }
    }

    pub fn context(self, on: &Communicator) -> u64 {
        if on.point_context != Context::SHORTEST {
            let hashed = Context::of(&(on.point_context, self.order));
            return hashed.channel(Channel::Partitioned) & !Self::SPELT;
        }
        Self::SPELT
            | u64::from(self.generation) << Self::GENERATION_SHIFT
            | u64::from(self.order) << Self::ORDER_SHIFT
            | Channel::Partitioned as u64
    }

    fn of(context: u64) -> Option<Self> {
        (Channel::Partitioned.is_of(context) && context & Self::SPELT != 0).then_some(Self {
            generation: ((context & !Self::SPELT) >> Self::GENERATION_SHIFT) as u32,
            order: (context >> Self::ORDER_SHIFT) as u32,
        })
    }
}

/// What a receiver knows of one sender and tag.
#[derive(Default)]
struct Stream {
    newest: Weak<Pairing>,
    /// Two of its requests have been alive at once, in one generation, or the sender has overtaken itself.
    has_overlapped: bool,
    /// The generation in which a receive has taken another's message, so that the two ends count apart.
    shifted_in: Option<u32>,
    last_taken: Ordinal,
    /// How many deaths were known when the newest request was made, and whether its start has been refused.
    deaths: usize,
    was_refused: bool,
    /// Messages from before this generation were for steps that the program has given up.
    given_up_before: u32,
    /// The requests whose receives wait to choose a message.
    choosing: BTreeSet<Ordinal>,
}

struct Ambiguous;

impl Stream {
    /// The place from which the request at `own` takes its next message, once that can be told.
    fn choose(
        &mut self,
        own: Ordinal,
        generation: u32,
        waiting: &BTreeSet<Ordinal>,
    ) -> Result<Option<Ordinal>, Ambiguous> {
        let Some(&oldest) = waiting.first().filter(|it| it.generation <= generation) else {
            return Ok(None);
        };
        let is_outdated = own.generation < generation;
        let is_shifted = self.shifted_in >= Some(own.generation);
        let has_own = waiting.contains(&own);
        let chosen = if !is_shifted && oldest.generation == own.generation && has_own {
            own
        } else if self.has_overlapped || oldest < self.last_taken {
            let is_in_doubt = |it: &Ordinal| it.generation != own.generation;
            let mut present = waiting.iter().filter(|it| it.generation <= generation);
            return if is_shifted || present.any(is_in_doubt) { Err(Ambiguous) } else { Ok(None) };
        } else if !is_shifted && !is_outdated && oldest.generation == generation
            || self.choosing.first().is_some_and(|&first| first < own)
        {
            return Ok(None);
        } else {
            self.shifted_in = Some(generation);
            oldest
        };
        self.last_taken = chosen;
        Ok(Some(chosen))
    }
}

static STREAMS: Mutex<BTreeMap<(MemberId, i32), Stream>> = Mutex::new(BTreeMap::new());

/// A receive request on an elastic world.
pub(super) struct Pairing {
    sender: MemberId,
    tag: i32,
    own: Ordinal,
    /// The sender's request, once no earlier message can come.
    partner: Mutex<Option<Ordinal>>,
}

impl Pairing {
    pub fn new(sender: MemberId, tag: i32, own: Ordinal) -> Arc<Self> {
        let partner = Mutex::new(Some(own).filter(|own| own.generation == 0));
        let pairing = Arc::new(Self { sender, tag, own, partner });
        let mut streams = locked(&STREAMS);
        let stream = streams.entry((sender, tag)).or_default();
        let (deaths, was_refused) = (communicator::death_count(), take(&mut stream.was_refused));
        if std::mem::replace(&mut stream.deaths, deaths) != deaths && !was_refused {
            stream.given_up_before = own.generation;
        }
        let earlier = std::mem::replace(&mut stream.newest, Arc::downgrade(&pairing)).upgrade();
        stream.has_overlapped |= earlier.is_some_and(|it| it.own.generation == own.generation);
        pairing
    }

    /// The program has tried to start this request after a shrink, so it still wants what was sent to it.
    pub fn note_refusal(&self) {
        locked(&STREAMS).entry((self.sender, self.tag)).or_default().was_refused = true;
    }

    fn generation(&self) -> u32 {
        let world = communicator::get(communicator::WORLD);
        world.map_or(0, |world| world.generation(self.sender)).max(self.own.generation)
    }

    /// The sender's request, unless it is unknown or the world has shrunk since.
    pub fn partner(&self) -> Option<Ordinal> {
        locked(&self.partner).filter(|partner| partner.generation == self.generation())
    }

    /// For a receive with no partner: the place to post it for, once that can be told from the
    /// `unexpected` messages. If no more can come, it `is_last_look`.
    pub fn choose(
        &self,
        unexpected: impl Iterator<Item = Envelope>,
        is_last_look: bool,
    ) -> Result<Option<Ordinal>> {
        let (sender, tag, generation) = (self.sender, self.tag, self.generation());
        let own = unexpected.filter(|it| it.peer == sender && it.label.tag == tag);
        let labels: Vec<_> = own.map(|it| it.label).collect();
        let mut streams = locked(&STREAMS);
        let stream = streams.entry((sender, tag)).or_default();
        let oldest = stream.given_up_before.min(self.own.generation);
        let places = labels.iter().filter_map(|it| Ordinal::of(it.context));
        let waiting = places.filter(|it| it.generation >= oldest).collect();
        stream.has_overlapped |= labels.contains(&overtaking::warning(tag));
        let choice = stream.choose(self.own, generation, &waiting);
        let choice = choice.map(|it| it.or(is_last_look.then_some(self.own)));
        match choice {
            Ok(None) => stream.choosing.insert(self.own),
            _ => stream.choosing.remove(&self.own),
        };
        let choice = choice.map_err(|Ambiguous| {
            error!(
                Request,
                "a partitioned transfer with tag {tag} from member {sender} spans a shrink of \
                 MPI_COMM_WORLD, and several requests share that sender and tag, so it cannot be told \
                 which of them it belongs to; give each request a tag of its own, or end each transfer \
                 within its step"
            )
        })?;
        *locked(&self.partner) = choice;
        Ok(choice)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Pair = (u32, u32);

    /// In generation 5.
    fn choose(stream: &mut Stream, own: Pair, waiting: &[Pair]) -> Result<Option<Pair>, ()> {
        let place = |&(generation, order): &Pair| Ordinal { generation, order };
        let choice = stream.choose(place(&own), 5, &waiting.iter().map(place).collect());
        Ok(choice.map_err(drop)?.map(|it| (it.generation, it.order)))
    }

    #[test]
    fn requests_pair_by_order_if_nothing_spans_the_shrink() {
        for has_overlapped in [false, true] {
            let stream = &mut Stream { has_overlapped, ..Stream::default() };
            assert_eq!(choose(stream, (5, 1), &[(5, 2), (9, 1)]), Ok(None));
            assert_eq!(choose(stream, (5, 2), &[(5, 1), (5, 2)]), Ok(Some((5, 2))));
            assert_eq!(choose(stream, (5, 1), &[(5, 1)]), Ok(Some((5, 1))));
        }
    }

    #[test]
    fn one_request_at_a_time_takes_the_messages_in_order() {
        let late = &mut Stream::default();
        assert_eq!(choose(late, (5, 1), &[(0, 57), (5, 1)]), Ok(Some((0, 57))));
        assert_eq!(choose(late, (5, 2), &[(5, 1), (5, 2)]), Ok(Some((5, 1))));
        let early = &mut Stream::default();
        assert_eq!(choose(early, (0, 57), &[(5, 1)]), Ok(Some((5, 1))));
        assert_eq!(choose(early, (5, 1), &[(5, 2)]), Ok(Some((5, 2))));
        assert_eq!(choose(early, (5, 2), &[(5, 1)]), Err(()), "the sender went back");
    }

    #[test]
    fn several_requests_at_a_time_take_nothing_across_the_shrink() {
        let stream = &mut Stream { has_overlapped: true, ..Stream::default() };
        assert_eq!(choose(stream, (5, 1), &[(0, 2), (5, 1)]), Err(()));
        assert_eq!(choose(stream, (0, 1), &[(0, 2)]), Ok(None));
        assert_eq!(choose(stream, (0, 1), &[(0, 2), (5, 1)]), Err(()));
        assert_eq!(choose(stream, (0, 2), &[(0, 2), (5, 1)]), Ok(Some((0, 2))));
    }
}
