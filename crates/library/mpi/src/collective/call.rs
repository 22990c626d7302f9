//! What a program asks for, with its buffers already in packed form.

use std::ops::Range;

use causeway_datatype::Rounding;
use causeway_history::{Fingerprint, Fingerprinter};

use crate::op::Reducer;
use crate::{Buffer, Communicator, PROC_NULL, ROOT, Result};

/// A `root` argument, as this rank sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Root {
    Here,
    /// This rank among the communicator's peers.
    There(usize),
    /// Another rank on this side of an intercommunicator, so this rank takes no part.
    Beside,
}

impl Root {
    pub fn new(communicator: &Communicator, root: i32) -> Result<Root> {
        let (inter, ranks) = (communicator.remote.is_some(), communicator.peers().size());
        match root {
            ROOT if inter => Ok(Root::Here),
            PROC_NULL if inter => Ok(Root::Beside),
            _ if root as usize >= ranks => {
                Err(error!(Root, "there is no rank {root} among {ranks}"))
            }
            _ if !inter && root as usize == communicator.rank => Ok(Root::Here),
            _ => Ok(Root::There(root as usize)),
        }
    }
}

/// Who gets what of a reduction.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Reach {
    All,
    One(Root),
    /// Each rank gets so many bytes, in turn.
    Scatter(Vec<usize>),
    Scan {
        inclusive: bool,
    },
}

/// An `input` of `None` is `MPI_IN_PLACE`. A buffer that this rank does not use is empty.
#[derive(Clone)]
pub enum Call {
    Barrier,
    Broadcast {
        root: Root,
        data: Buffer,
    },
    /// `blocks` are each peer's bytes of `all`.
    Allgather {
        input: Option<Buffer>,
        all: Buffer,
        blocks: Vec<Range<usize>>,
    },
    Reduce {
        reach: Reach,
        input: Option<Buffer>,
        output: Buffer,
        reducer: Reducer,
    },
    /// A gather, scatter, all-to-all or neighbourhood call: buffers, each with a peer's rank.
    /// Several for one peer match in order.
    Exchange {
        name: &'static str,
        sends: Vec<(i32, Buffer)>,
        receives: Vec<(i32, Buffer)>,
        in_place: bool,
    },
}

/// What the history and the profile say about a call.
#[derive(Clone)]
pub(super) struct Summary {
    pub name: &'static str,
    /// What this rank gives.
    pub bytes: usize,
    /// The operation's and the type's handle, and the contribution.
    operands: Option<([i32; 2], Buffer)>,
    /// What must be the same on all who have it.
    result: Vec<Buffer>,
}

impl Call {
    /// Refuses a call before it counts among the communicator's.
    #[inline]
    pub(super) fn check(&self, communicator: &Communicator) -> Result<()> {
        communicator.check_collective()?;
        let in_place =
            matches!(self, Call::Allgather { input: None, .. } | Call::Reduce { input: None, .. });
        ensure!(
            !in_place || communicator.remote.is_none(),
            Buffer,
            "an intercommunicator takes no MPI_IN_PLACE"
        );
        Ok(())
    }

    /// Whether any member's plan depends on where the ranks are. Those beside the root of a reduction
    /// on an intercommunicator have an empty exchange.
    pub(super) fn follows_placement(&self) -> bool {
        !matches!(self, Call::Exchange { name, .. } if *name != "reduce")
    }

    /// The buffers are kept only if `recording`.
    pub(super) fn summary(&self, recording: bool) -> Summary {
        let (name, bytes) = match self {
            Call::Barrier => ("barrier", 0),
            Call::Broadcast { data, .. } => ("bcast", data.len()),
            Call::Allgather { all, blocks, .. } => ("allgather", all.len() / blocks.len()),
            Call::Reduce { reach, input, output, .. } => {
                let name = match reach {
                    Reach::All => "allreduce",
                    Reach::One(_) => "reduce",
                    Reach::Scatter(_) => "reduce_scatter",
                    Reach::Scan { .. } => "scan",
                };
                (name, input.as_ref().unwrap_or(output).len())
            }
            Call::Exchange { name, sends, .. } => {
                (*name, sends.iter().map(|(_, data)| data.len()).sum())
            }
        };
        let mut summary = Summary { name, bytes, operands: None, result: Vec::new() };
        match self {
            _ if !recording => {}
            Call::Broadcast { data, .. } => summary.result.push(data.clone()),
            Call::Allgather { all, blocks, .. } => {
                summary
                    .result
                    .extend(blocks.iter().map(|block| all.slice(block.start, block.len())));
            }
            Call::Reduce {
                reach: reach @ (Reach::All | Reach::One(_)),
                input,
                output,
                reducer,
            } => {
                summary.operands = reducer
                    .identity
                    .map(|handles| (handles, input.as_ref().unwrap_or(output).clone()));
                summary.result.extend(
                    matches!(reach, Reach::All | Reach::One(Root::Here)).then(|| output.clone()),
                );
            }
            _ => {}
        }
        summary
    }
}

impl Summary {
    pub fn input(&self, rounding: Option<Rounding>) -> Option<Fingerprint> {
        let (handles, contribution) = self.operands.as_ref()?;
        let mut hash = Fingerprinter::default();
        handles.iter().for_each(|handle| hash.add(&handle.to_le_bytes()));
        if let Some(directed) = rounding.filter(|&it| it != Rounding::Nearest) {
            hash.add(&[directed as u8]);
        }
        hash.add(&contribution.bytes());
        Some(hash.finish())
    }

    pub fn result(&self) -> Option<Fingerprint> {
        let mut hash = Fingerprinter::default();
        self.result.iter().for_each(|piece| hash.add(&piece.bytes()));
        (!self.result.is_empty()).then(|| hash.finish())
    }
}
