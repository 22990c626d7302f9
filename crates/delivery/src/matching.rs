//! MPI's matching: the first posted receive that fits a message, and the first message that fits a receive.
//!
//! Both queues are kept by source, so that a deep queue from one sender costs the others nothing.

use std::collections::VecDeque;

use causeway_wire::MemberId;
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::frame::Payload;
use crate::message::{Envelope, Label, Pattern, Token};

/// Payload allocations that are kept for the next unexpected messages.
const SPARE_BYTES_MAX: usize = 256 << 10;
const SPARE_OVERHEAD_BYTES: usize = 48;

const NONE: u32 = u32::MAX;
/// The two lists that hold each unexpected message.
const ALL: usize = 0;
const OF_SOURCE: usize = 1;

pub struct Posted<B> {
    pub pattern: Pattern,
    pub buffer: B,
    pub token: Token,
    order: u64,
}

/// A message that arrived before its receive.
pub struct Unexpected {
    pub envelope: Envelope,
    pub number: u64,
    pub content: Content,
}

pub enum Content {
    Whole(Vec<u8>),
    Announced { payload: Payload, synchronous: bool },
}

#[derive(Clone, Copy)]
struct Ends {
    first: u32,
    last: u32,
}

impl Default for Ends {
    fn default() -> Self {
        Self { first: NONE, last: NONE }
    }
}

struct Node {
    message: Unexpected,
    before: [u32; 2],
    after: [u32; 2],
}

struct Source<B> {
    posted: VecDeque<Posted<B>>,
    unexpected: Ends,
}

impl<B> Default for Source<B> {
    fn default() -> Self {
        Self { posted: VecDeque::new(), unexpected: Ends::default() }
    }
}

pub struct Matcher<B> {
    sources: FxHashMap<MemberId, Source<B>>,
    /// The receives that name no source, and the messages of all sources.
    any: Source<B>,
    nodes: Slab<Node>,
    posts: u64,
    spare: Vec<Vec<u8>>,
    spare_bytes: usize,
}

impl<B> Default for Matcher<B> {
    fn default() -> Self {
        Self {
            sources: FxHashMap::default(),
            any: Source::default(),
            nodes: Slab::new(),
            posts: 0,
            spare: Vec::new(),
            spare_bytes: 0,
        }
    }
}

impl<B> Matcher<B> {
    #[inline]
    pub fn post(&mut self, pattern: Pattern, buffer: B, token: Token) {
        self.posts += 1;
        let source = match pattern.source {
            Some(member) => self.sources.entry(member).or_default(),
            None => &mut self.any,
        };
        source.posted.push_back(Posted { pattern, buffer, token, order: self.posts });
    }

    /// Takes the oldest receive that accepts a message.
    #[inline(always)]
    pub fn take_posted(&mut self, from: MemberId, label: Label) -> Option<Posted<B>> {
        let first = |queue: &VecDeque<Posted<B>>| {
            let at = queue.iter().position(|posted| posted.pattern.accepts(label))?;
            Some((queue[at].order, at))
        };
        let wildcard = first(&self.any.posted);
        if let Some(source) = self.sources.get_mut(&from)
            && let Some((order, at)) = first(&source.posted)
            && wildcard.is_none_or(|(wildcard_order, _)| order < wildcard_order)
        {
            return if at == 0 { source.posted.pop_front() } else { source.posted.remove(at) };
        }
        self.any.posted.remove(wildcard?.1)
    }

    /// Whether a posted receive might take a message of `from` that `pattern` accepts.
    #[inline]
    pub fn has_rival(&self, from: MemberId, pattern: Pattern) -> bool {
        let competes = |posted: &Posted<B>| {
            let tags = posted.pattern.tag.zip(pattern.tag);
            posted.pattern.context == pattern.context
                && tags.is_none_or(|(own, other)| own == other)
        };
        self.any.posted.iter().any(competes)
            || self.sources.get(&from).is_some_and(|source| source.posted.iter().any(competes))
    }

    pub fn posted(&self) -> impl Iterator<Item = &Posted<B>> {
        self.sources.values().chain([&self.any]).flat_map(|source| &source.posted)
    }

    /// Takes the receives that `chosen` picks, oldest first.
    pub fn withdraw(&mut self, mut chosen: impl FnMut(&Posted<B>) -> bool) -> Vec<Posted<B>> {
        let mut withdrawn = Vec::new();
        for source in self.sources.values_mut().chain([&mut self.any]) {
            for _ in 0..source.posted.len() {
                match source.posted.pop_front() {
                    Some(posted) if chosen(&posted) => withdrawn.push(posted),
                    kept => source.posted.extend(kept),
                }
            }
        }
        withdrawn.sort_by_key(|posted| posted.order);
        withdrawn
    }

    /// Takes the receives that name a member who will send no more.
    pub fn withdraw_naming(&mut self, member: MemberId) -> VecDeque<Posted<B>> {
        let Some(source) = self.sources.get_mut(&member) else { return VecDeque::new() };
        let posted = std::mem::take(&mut source.posted);
        if source.unexpected.first == NONE {
            self.sources.remove(&member);
        }
        posted
    }

    pub fn unexpected_count(&self) -> usize {
        self.nodes.len()
    }

    #[inline]
    pub fn add(&mut self, message: Unexpected) {
        let source = self.sources.entry(message.envelope.peer).or_default();
        let lists = [&mut self.any.unexpected, &mut source.unexpected];
        let before = [lists[ALL].last, lists[OF_SOURCE].last];
        let key = self.nodes.insert(Node { message, before, after: [NONE; 2] }) as u32;
        for (list, ends) in lists.into_iter().enumerate() {
            match std::mem::replace(&mut ends.last, key) {
                NONE => ends.first = key,
                last => self.nodes[last as usize].after[list] = key,
            }
        }
    }

    /// The key of the oldest message that a pattern accepts.
    #[inline]
    pub fn find(&self, pattern: Pattern) -> Option<usize> {
        if self.nodes.is_empty() {
            return None;
        }
        let (list, mut key) = match pattern.source {
            Some(member) => (OF_SOURCE, self.sources.get(&member)?.unexpected.first),
            None => (ALL, self.any.unexpected.first),
        };
        loop {
            let node = self.nodes.get(key as usize)?;
            if pattern.accepts(node.message.envelope.label) {
                return Some(key as usize);
            }
            key = node.after[list];
        }
    }

    pub fn envelope(&self, key: usize) -> Envelope {
        self.nodes[key].message.envelope
    }

    /// The payload of a message that came whole.
    #[inline]
    pub fn whole(&self, key: usize) -> Option<&[u8]> {
        match &self.nodes[key].message.content {
            Content::Whole(payload) => Some(payload),
            Content::Announced { .. } => None,
        }
    }

    /// Hides a message from `find`. Its key stays valid.
    #[inline]
    pub fn set_aside(&mut self, key: usize) {
        let Node { before, after, ref message } = self.nodes[key];
        let source = self.sources.entry(message.envelope.peer).or_default();
        for (list, ends) in
            [&mut self.any.unexpected, &mut source.unexpected].into_iter().enumerate()
        {
            match before[list] {
                NONE => ends.first = after[list],
                key => self.nodes[key as usize].after[list] = after[list],
            }
            match after[list] {
                NONE => ends.last = before[list],
                key => self.nodes[key as usize].before[list] = before[list],
            }
        }
    }

    /// Takes a message that was set aside, unless a seal has taken it since.
    #[inline]
    pub fn remove(&mut self, key: usize) -> Option<Unexpected> {
        self.nodes.try_remove(key).map(|node| node.message)
    }

    /// Drops a sender's message by its number, unless it has been taken or set aside.
    pub fn withdraw_message(&mut self, from: MemberId, number: u64) -> bool {
        let mut key = self.sources.get(&from).map_or(NONE, |source| source.unexpected.last);
        while let Some(node) =
            self.nodes.get(key as usize).filter(|node| node.message.number >= number)
        {
            if node.message.number == number {
                self.set_aside(key as usize);
                return self.remove(key as usize).is_some();
            }
            key = node.before[OF_SOURCE];
        }
        false
    }

    /// Takes every message, those set aside too, in each sender's order.
    pub fn remove_all(&mut self) -> Vec<Unexpected> {
        for source in self.sources.values_mut().chain([&mut self.any]) {
            source.unexpected = Ends::default();
        }
        let mut messages: Vec<_> = self.nodes.drain().map(|node| node.message).collect();
        messages.sort_by_key(|message| (message.envelope.peer, message.number));
        messages
    }

    pub fn unexpected_mut(&mut self) -> impl Iterator<Item = &mut Unexpected> {
        self.nodes.iter_mut().map(|(_, node)| &mut node.message)
    }

    /// A copy of a payload, in a reused allocation if there is one.
    #[inline]
    pub fn copy(&mut self, payload: &[u8]) -> Vec<u8> {
        let Some(mut copy) = self.spare.pop() else { return payload.to_vec() };
        self.spare_bytes -= copy.capacity() + SPARE_OVERHEAD_BYTES;
        copy.extend_from_slice(payload);
        copy
    }

    #[inline]
    pub fn recycle(&mut self, mut payload: Vec<u8>) {
        let bytes = self.spare_bytes + payload.capacity() + SPARE_OVERHEAD_BYTES;
        if bytes <= SPARE_BYTES_MAX {
            payload.clear();
            self.spare.push(payload);
            self.spare_bytes = bytes;
        }
    }

    /// Gives back the memory of a flood that has been received.
    pub fn shrink(&mut self) {
        if self.nodes.is_empty() && self.nodes.capacity() > 4096 {
            self.nodes = Slab::new();
        }
    }
}
