//! The part of a pair that only announced messages need. Most pairs of a large job never use it.

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;

use crate::channel::{Incoming, Outgoing};
use crate::message::{Loan, Returned};
use crate::receiving::Transfer;
use crate::sending::Outbound;

/// A chunk that is not confirmed. Its bytes stay in the sender's buffer.
#[derive(Clone, Copy)]
pub struct Chunk {
    pub message: u64,
    pub offset: usize,
    pub last: bool,
}

#[derive(Clone)]
pub struct Payloads<B> {
    /// Announced messages, by number.
    pub outbound: BTreeMap<u64, Outbound<B>>,
    /// Small ones among them that lack only credit.
    pub short: VecDeque<u64>,
    /// How many of them are copies.
    pub copies: usize,
    /// Payloads to cut into chunks, and how far the first has been cut.
    pub pushing: VecDeque<u64>,
    pub pushed_bytes: usize,
    pub chunks: Outgoing<Chunk>,

    pub chunks_in: Incoming<()>,
    /// Announced payloads that have started to arrive, or been matched.
    pub transfers: FxHashMap<u64, Transfer<B>>,
    /// Matched messages to read from their sender's memory.
    pub loans: Vec<(u64, Loan)>,
    /// A returned message whose parts are arriving, and its full length.
    pub returning: Option<(Returned, u64)>,
}

impl<B> Default for Payloads<B> {
    fn default() -> Self {
        Self {
            outbound: BTreeMap::new(),
            short: VecDeque::new(),
            copies: 0,
            pushing: VecDeque::new(),
            pushed_bytes: 0,
            chunks: Outgoing::default(),
            chunks_in: Incoming::default(),
            transfers: FxHashMap::default(),
            loans: Vec::new(),
            returning: None,
        }
    }
}
