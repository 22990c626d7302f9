//! The program's code that a task needs run: its own reduction operations.
//!
//! Such code may take the program's locks, under which its other threads make MPI calls. So a task only
//! queues it, and one of the program's threads runs it without the library's lock.

use std::cell::Cell;
use std::collections::VecDeque;

use crate::engine::{RequestId, Work};
use crate::runtime::Library;

pub(crate) struct Callback {
    pub task: RequestId,
    pub step: u32,
    /// Only the thread that waits for the task may run it, as for a blocking call.
    pub is_private: bool,
    pub code: Box<dyn FnOnce() + Send>,
}

#[derive(Default)]
pub(crate) struct Callbacks(VecDeque<Callback>);

impl Callbacks {
    pub fn push(&mut self, callback: Callback) {
        self.0.push_back(callback);
    }

    /// The first that a thread may run while it waits for `awaited`.
    #[inline]
    pub fn take(&mut self, awaited: Option<RequestId>) -> Option<Callback> {
        let at = self.0.iter().position(|it| !it.is_private || Some(it.task) == awaited)?;
        self.0.remove(at)
    }
}

thread_local!(static IS_RUNNING: Cell<bool> = const { Cell::new(false) });

/// Whether this thread is inside a callback, and so in the middle of another MPI call.
pub(crate) fn is_running() -> bool {
    IS_RUNNING.get()
}

impl Library {
    /// Runs a callback, and then its task.
    pub(crate) fn call_back(&mut self, Callback { task, step, code, .. }: Callback) {
        let was_running = IS_RUNNING.replace(true);
        self.unlocked(code);
        IS_RUNNING.set(was_running);
        let mut engine = self.engine();
        let Work::Task(running) = &mut engine.requests.table[task.0].work else {
            unreachable!("a task stays open until its callbacks have returned")
        };
        running.note_return(step);
        engine.nudge(task);
    }
}
