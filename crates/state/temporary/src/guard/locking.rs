//! Makes `flock` hold among all the copies that parted ranks have of a temporary file or directory.
//!
//! The keeper locks the copy here, through the caller's own descriptor, while no other node has its copy locked.
//! So the kernel ends the lock as ever. An exclusive lock is taken under a claim on the name.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Mutex;

use causeway_checkpoint::temporary::Deed;
use causeway_watch::{Amendment, Intent, Naming};
use rustix::io::Errno;

use super::claims::RETRY_DELAY;
use super::sharing::parted;
use super::{Guard, Objection};
use crate::agent::{Inquiry, Request};
use crate::holders::Hold;
use crate::marks::Mark;
use crate::testimony::Interest;
use crate::{Testimony, Topic};

/// A rank's threads and commands have one claim on a name between them.
static CLAIMING: Mutex<()> = Mutex::new(());

impl Guard {
    pub(super) fn before_lock(&mut self, call: &Naming) -> Result<(), Objection> {
        // The path is a descriptor's, so its link has the whole name.
        let Some(Ok(name)) = self.is_disturbed().then(|| call.path.read_link()) else {
            return Ok(());
        };
        self.check_arrival(&name).map_err(|_| parted(&name))?;
        match call.intent {
            Intent::Lock { is_exclusive: true } => self.before_flock(&name, Hold::Exclusive),
            Intent::Lock { is_exclusive: false } => self.before_flock(&name, Hold::Shared),
            // A record lock holds for one twin, so it excludes the others only while they take turns.
            _ if self.is_overlapped(&name) => return Err(parted(&name)),
            _ => {}
        }
        Ok(())
    }

    pub(super) fn is_locked_elsewhere(&self, name: &Path) -> bool {
        self.ask_about_locks(name, Hold::Shared).hold() == Some(Hold::Exclusive)
    }

    fn before_flock(&mut self, name: &Path, hold: Hold) {
        let is_tracked =
            self.plan.directories.root_of(name).is_some_and(|it| it.parent().is_some());
        let status = is_tracked.then(|| name.symlink_metadata().ok()).flatten();
        let Some(status) = status.filter(|it| it.is_file() || it.is_dir()) else { return };
        let record = self.journal.author(name, &status).filter(|_| status.is_file());
        let is_alone = record
            .is_some_and(|it| it.member == self.plan.member && it.deed != Deed::Placed)
            && !self.journal.has_mark(Mark::Locked, name)
            && !self.is_twinned(name);
        if is_alone {
            return;
        }
        // The call may wait for one of the rank's own commands, so another thread makes it.
        let mut locker = Self { origin: self.origin.clone(), ..Self::new(self.plan.clone()) };
        let name = name.to_owned();
        let attempt = move |file: &File| match hold {
            Hold::Shared => locker.lock_shared(file, &name),
            Hold::Exclusive => locker.lock_exclusively(file, &name),
        };
        self.amendment = Some(Amendment::Lock(Box::new(attempt)));
    }

    /// It claims nothing, since all ranks may read one HDF5 file. Whoever claims the name later finds it locked.
    fn lock_shared(&self, file: &File, name: &Path) -> io::Result<()> {
        self.lock_here(file, name, Hold::Shared)?;
        loop {
            let testimony = self.ask_about_locks(name, Hold::Shared);
            if Hold::Shared.excludes(testimony.hold()) {
                return file.unlock().and(Err(Errno::WOULDBLOCK.into()));
            } else if testimony.claimants().all(|it| it == self.plan.member) {
                self.after_lock(&testimony);
                return Ok(());
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }

    fn lock_exclusively(&mut self, file: &File, name: &Path) -> io::Result<()> {
        self.journal.set_mark(Mark::Locked, name).map_err(|_| Errno::NOLCK)?;
        let _alone = CLAIMING.lock();
        let ask = |this: &Self| this.ask_about_locks(name, Hold::Exclusive);
        match self.claim(name, false, ask, |_, testimony| testimony.hold().is_some()) {
            (Some(_claim), testimony) => {
                self.lock_here(file, name, Hold::Exclusive).map(|()| self.after_lock(&testimony))
            }
            // The kernel too gives up a shared lock that it cannot convert, or two would wait for each other.
            _ => file.unlock().and(Err(Errno::WOULDBLOCK.into())),
        }
    }

    /// The last holder may have changed the job's files from another node.
    fn after_lock(&self, testimony: &Testimony) {
        if !testimony.reports.is_empty() {
            self.plan.agent.ask(&Request::DoubtFiles)
        }
    }

    fn lock_here(&self, file: &File, name: &Path, hold: Hold) -> io::Result<()> {
        let _turn = self.journal.take_turn(name);
        Ok(hold.lock(file)?)
    }

    fn ask_about_locks(&self, name: &Path, hold: Hold) -> Testimony {
        let Some(origin) = self.origin.clone() else { return Testimony::default() };
        let topic = Topic { interest: Some(Interest::Lock(hold)), ..self.topic(name, false) };
        let may_lease = hold == Hold::Shared;
        let inquiry = Inquiry { may_lease, ..Inquiry::new(origin, topic) };
        if hold == Hold::Shared { self.ask_after(None, inquiry) } else { self.ask(inquiry) }
    }
}
