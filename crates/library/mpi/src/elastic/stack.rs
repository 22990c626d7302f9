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
}

pub struct Stack {
    /// The innermost is first.
    pub frames: Vec<Frame>,
    /// Where an interpreted program is.
    pub script: Option<u64>,
}

impl Stack {
    pub(super) fn site(&self) -> CallSite {
        let mut hasher = DefaultHasher::new();
        self.script.hash(&mut hasher);
        self.frames.iter().for_each(|frame| frame.offset.hash(&mut hasher));
        CallSite(hasher.finish())
    }
}
