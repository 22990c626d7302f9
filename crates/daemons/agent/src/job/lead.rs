//! Lets this node's ranks run on once they are copied, ahead of their snapshot's mark.
//! `journal/releasing-ranks-early.md` has the reasons.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::io;
use std::rc::Rc;

use causeway_keeper::{Baseline, ChangedAhead, ToKeeper, UndoScope};
use causeway_membership::{CopyId, Gates};
use causeway_mover::{Files, HeldLock};
use causeway_wire::Lane;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use tokio::task::spawn_blocking;

use crate::console::BASELINE_SERVICE;
use crate::job::processes::Processes;
use crate::job::scope::Scope;

/// The node's lead over one snapshot's mark. All of its ranks run ahead, or none does.
pub struct Lead {
    scope: Rc<Scope>,
    processes: Rc<Processes>,
    ranks: usize,
    /// Each rank's inputs while it was staged, by its own names.
    surveyed: RefCell<BTreeMap<CopyId, BTreeSet<OsString>>>,
    /// The same for all of them, by the console's.
    inputs: RefCell<BTreeSet<OsString>>,
    /// Of those inputs: the console's and this node's.
    baselines: RefCell<Option<(Baseline, Baseline)>>,
    /// The stopped ranks that have nothing against it, with their locks.
    willing: RefCell<BTreeMap<CopyId, Vec<HeldLock>>>,
    /// How many of those could run now.
    ready: Cell<usize>,
    has_run_ahead: Cell<bool>,
    is_over: Cell<bool>,
}

impl Lead {
    pub fn new(scope: &Rc<Scope>, processes: &Rc<Processes>, ranks: usize) -> Rc<Self> {
        Rc::new(Self {
            scope: scope.clone(),
            processes: processes.clone(),
            ranks,
            surveyed: Default::default(),
            inputs: Default::default(),
            baselines: Default::default(),
            willing: Default::default(),
            ready: Default::default(),
            has_run_ahead: Default::default(),
            is_over: Default::default(),
        })
    }

    pub fn note_surveyed(&self, copy: CopyId, files: &Files) {
        self.surveyed.borrow_mut().insert(copy, files.inputs().cloned().collect());
    }

    pub fn add_inputs(&self, names: &[OsString]) {
        self.inputs.borrow_mut().extend(names.iter().cloned());
    }

    /// For when all ranks are staged. Without baselines, they wait for the mark.
    pub async fn take_baselines(self: Rc<Self>, undo_scope: UndoScope) {
        let names = Vec::from_iter(self.inputs.take());
        let ask = async |console| -> io::Result<Option<Baseline>> {
            if names.is_empty() {
                return Ok(Some(Baseline::default()));
            }
            let stream = self.scope.node.mesh.connect(console, BASELINE_SERVICE, Lane::Small);
            let (mut reader, mut writer) = stream.messages();
            writer.send(&names).await?;
            reader.expect().await
        };
        let own = names.clone();
        let own = spawn_blocking(move || Baseline::on_own_disk(&undo_scope, own).ok());
        let consoles = self.scope.with_console(ask).await.ok().flatten();
        let baselines = consoles.zip(own.await.ok().flatten());
        self.baselines.replace(baselines);
        self.scope.touch();
    }

    /// An input that the rank has opened since it was staged has no baseline.
    pub fn note_stopped(&self, copy: CopyId, files: &Files) {
        let surveyed = self.surveyed.borrow_mut().remove(&copy).unwrap_or_default();
        let is_trusted = self.processes.table().get(&copy).is_some_and(|it| !it.has_dropped_lock);
        if files.may_run_ahead && is_trusted && files.inputs().all(|it| surveyed.contains(it)) {
            self.willing.borrow_mut().insert(copy, files.held_locks.clone());
        }
    }

    /// Comes before a stopped rank's flush.
    pub fn hold(&self, copy: CopyId) {
        if self.willing.borrow().contains_key(&copy) && !self.is_over.get() {
            self.processes.with(copy, |process| process.hold());
        }
    }

    /// The agent has all that it needs of the rank while that stands still.
    pub fn note_ready(&self, copy: CopyId) {
        self.ready.set(self.ready.get() + usize::from(self.willing.borrow().contains_key(&copy)));
        self.scope.touch();
    }

    pub fn may_run_ahead(&self) -> bool {
        let table = self.processes.table();
        let is_held = |copy| table.get(copy).is_some_and(|process| process.is_held);
        self.has_run_ahead.get()
            || self.ready.get() == self.ranks
                && self.baselines.borrow().is_some()
                && self.willing.borrow().keys().all(is_held)
    }

    /// Follows each review. Once the gates open, it calls `at_mark` and lets the ranks' calls through. The error says
    /// why their images are of no use.
    pub fn follow(&self, gates: Gates, at_mark: impl FnOnce()) -> Result<(), String> {
        self.has_run_ahead.set(self.has_run_ahead.get() || gates == Gates::Ahead);
        if gates != Gates::Open || self.is_over.replace(true) {
            return Ok(());
        }
        at_mark();
        let mut verdict = Ok(());
        for (&copy, locks) in self.willing.borrow().iter() {
            self.processes.with(copy, |process| {
                let is_kept = |lock| process.tag().holder.is_some_and(|pid| has_open(pid, lock));
                if self.has_run_ahead.get() && !locks.iter().all(is_kept) {
                    process.has_dropped_lock = true;
                    verdict = Err("a rank has closed a locked file before the mark, by a call that cannot be \
                        held; it will wait for the next"
                        .into());
                }
                process.is_held = false;
                process.send(ToKeeper::LetThrough);
            });
        }
        self.scope.touch();
        verdict
    }

    /// For the console, once this node has noted the `readable` files on its own disk.
    pub async fn changes(
        &self,
        undo_scope: UndoScope,
        readable: &BTreeSet<OsString>,
    ) -> io::Result<(Baseline, Vec<ChangedAhead>)> {
        let taken = self.baselines.borrow().clone();
        let Some((mut consoles, mut own)) = taken.filter(|_| self.has_run_ahead.get()) else {
            return Ok(Default::default());
        };
        consoles.retain(|name| readable.contains(name));
        own.retain(|name| readable.contains(name));
        Ok((consoles, spawn_blocking(move || own.changes(&undo_scope)).await??))
    }
}

/// This asks no file server.
fn has_open(pid: i32, &HeldLock { descriptor, inode }: &HeldLock) -> bool {
    let link = format!("/proc/{pid}/fd/{descriptor}");
    statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).is_ok_and(|it| it.stx_ino == inode)
}
