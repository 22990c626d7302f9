//! Collective calls.
#![allow(unused_variables)]

use std::sync::Arc;

use causeway_wire::{Epoch, RankMap};

use crate::engine::{Engine, RequestId};
use crate::{Buffer, Communicator, Result};

/// What a communicator's collective calls have agreed on.
pub struct State(Arc<RankMap>);

impl State {
    pub fn new(map: Arc<RankMap>) -> Self {
        Self(map)
    }

    pub fn inherit(parent: &State) -> Self {
        Self(parent.0.clone())
    }

    pub fn epoch(&self) -> Epoch {
        self.0.epoch()
    }
}

pub fn barrier(communicator: &Arc<Communicator>) -> Result<()> {
    todo!()
}

pub fn broadcast(communicator: &Arc<Communicator>, root: usize, bytes: &mut Vec<u8>) -> Result<()> {
    todo!()
}

/// Every member's `bytes`, which are equally many, in rank order.
pub fn allgather(communicator: &Arc<Communicator>, bytes: &[u8]) -> Result<Vec<u8>> {
    todo!()
}

/// Sends each rank its list, and gives the list from each.
pub fn alltoall(communicator: &Arc<Communicator>, lists: Vec<Vec<u8>>) -> Result<Vec<Vec<u8>>> {
    todo!()
}

/// Starts an allreduce, in place, of the maximum of native `u64`s.
pub fn start_maximum(
    engine: &mut Engine,
    communicator: &Arc<Communicator>,
    words: Buffer,
) -> Result<RequestId> {
    todo!()
}
