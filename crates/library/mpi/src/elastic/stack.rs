//! The chain of calls that leads to an MPI call, in the program's code.

use std::hash::{DefaultHasher, Hash, Hasher};

use causeway_wire::local::CallSite;

/// A call in progress.
#[derive(Clone, Copy)]
pub struct Frame {
    /// Where it returns to.
    pub address: usize,
    /// The same in its file's own terms, and so in every process.
    pub offset: usize,
    /// The start of the function that makes it.
    pub function: usize,
    /// It goes through a pointer that the program has computed.
    pub is_indirect: bool,
}

pub struct Stack {
    /// The innermost is first.
    pub frames: Vec<Frame>,
    /// Where an interpreted program is.
    pub script: Option<u64>,
    /// It passes through a known interpreter or generated code, which hide where the program is.
    pub is_opaque: bool,
}

impl Stack {
    pub(super) fn site(&self) -> CallSite {
        let mut hasher = DefaultHasher::new();
        self.script.hash(&mut hasher);
        self.frames.iter().for_each(|frame| frame.offset.hash(&mut hasher));
        CallSite(hasher.finish())
    }

    /// Whether one instruction that calls through a pointer leads both here and, by another function,
    /// to one of the `others`. That is how an interpreter of any name calls its built-in functions.
    pub(super) fn is_dispatched<'a>(&self, others: impl Iterator<Item = &'a Self> + Clone) -> bool {
        let theirs = || others.clone().flat_map(|other| &other.frames);
        let callees =
            [None].into_iter().chain(self.frames.iter().map(|frame| Some(frame.function)));
        self.script.is_none()
            && self.frames.iter().zip(callees).any(|(frame, callee)| {
                frame.is_indirect
                    && theirs().any(|other| other.address == frame.address)
                    && theirs().all(|other| Some(other.function) != callee)
            })
    }
}
