//! Runs a command as one writer of a job in the current directory, to time what watching costs it.
//!
//!     watched idle|recording COMMAND...

use std::os::unix::process::CommandExt;

use causeway_undo::{Caller, Journal, Recorder, STORE_PREFIX, UndoScope};
use causeway_watch::{Call, Observer, Watched, Watcher};
use causeway_wire::{SnapshotId, Timeline};

struct Recording(Recorder);

impl Observer for Recording {
    fn before(&mut self, thread: u32, call: &Call) {
        self.0.before(Caller::Thread(thread), call).expect("a call is recorded");
    }

    fn enter(&mut self, thread: u32) {
        self.0.after(Caller::Thread(thread));
    }
}

#[allow(unsafe_code)]
fn main() -> std::io::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let roots = vec![std::env::current_dir()?.into()];
    let scope = UndoScope::new(format!("{STORE_PREFIX}timing"), roots);
    let (journal, name) = (Journal::new(&scope), rand::random());
    if arguments[0] == "recording" {
        journal.mark(Timeline(0), SnapshotId(1))?;
    }
    let watcher = Watcher::bind(name)?.hiding(scope.stores());
    let recording = Recording(Recorder::new(scope, Timeline(0)));
    std::thread::spawn(move || watcher.serve(Watched::Lookups, recording));
    let mut command = std::process::Command::new(&arguments[1]);
    // SAFETY: the C library keeps its heap usable after a fork, and nothing else here takes a lock.
    unsafe { command.pre_exec(move || causeway_watch::submit(name, || {})) };
    command.args(&arguments[2..]).status()?;
    journal.close().map(drop)
}
