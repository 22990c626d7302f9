//! The kernel's state that every copied process has, be it a rank or one of its relatives.

use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::attributes::Attributes;
use crate::mappings::nameless::NamelessMappings;
use crate::parking::Parking;
use crate::protections::Protections;
use crate::shared::address::RESTORER;
use crate::shared::image::{self, Handoff, Header, Record, Vdso};
use crate::shared::sys::{self, BOOTTIME, MONOTONIC};
use crate::shared::text::{Failure, failure};
use crate::signals::Actions;
use crate::timers::Timers;
use crate::usage::{Account, Spent};
use crate::{birth, clock, mappings, survey, vectors};

static MOVED: AtomicBool = AtomicBool::new(false);

pub fn has_moved() -> bool {
    MOVED.load(Ordering::Relaxed)
}

pub struct ProcessState {
    attributes: Attributes,
    nameless: NamelessMappings,
    protections: Protections,
    timers: Timers,
    actions: Actions,
    raw_clock_lead: i64,
    spent: [(Account, Spent); 2],
}

fn vector_state(parking: &Parking) -> u64 {
    parking.threads().fold(0, |state, thread| state | thread.stopped.vector_state)
}

impl ProcessState {
    /// Looks for the obstacles that are not descriptors.
    pub fn check(parking: &Parking) -> Result<(), Failure> {
        survey::check_process()?;
        if parking.threads().any(|thread| thread.settings.has_death_signal()) {
            crate::tree::check_parent_thread()?;
        }
        if parking.threads().any(|thread| thread.has_own_sequences(birth::rseq())) {
            return Err(failure!("a thread has registered restartable sequences by itself"));
        }
        if birth::loader_locks::any_is_held() {
            return Err(failure!("a thread stays in the dynamic loader, and may get a new id"));
        }
        mappings::each(|region| region.classify().map(drop))?;
        match vectors::can_move(vector_state(parking)) {
            true => Ok(()),
            false => Err(failure!("a thread holds data in AMX or APX registers")),
        }
    }

    pub fn save(parking: &Parking) -> Result<Self, Failure> {
        crate::usage::note_start();
        // Pending signals are noted after this, so a timer that fires in between is not lost.
        let mut timers = Timers::save()?;
        timers.note_pending(parking.seal()?)?;
        Ok(Self {
            attributes: Attributes::save()?,
            nameless: NamelessMappings::save()?,
            protections: Protections::save()?,
            timers,
            actions: Actions::save(),
            raw_clock_lead: clock::raw_lead(),
            spent: [Account::Process, Account::Children].map(|account| (account, account.total())),
        })
    }

    pub fn header(&self, parking: &Parking, vdso: Vdso, in_handler: bool) -> Header {
        Header {
            magic: image::MAGIC,
            entry: crate::parking::entry as extern "C" fn(&Handoff) -> ! as usize,
            pid: std::process::id() as usize,
            monotonic_nanoseconds: sys::clock_nanoseconds(MONOTONIC),
            boottime_nanoseconds: sys::clock_nanoseconds(BOOTTIME),
            vector_state: vector_state(parking),
            vdso,
            executable: self.attributes.code_address(),
            handler_layout: if in_handler { image::frame_layout() } else { 0 },
            host_name: birth::host_name(),
            ..Header::zeroed()
        }
    }

    /// What a new copy does first.
    pub fn arrive(&self, handoff: &Handoff) -> Result<(), Failure> {
        MOVED.store(true, Ordering::Relaxed);
        clock::resume(handoff);
        clock::keep_raw_lead(self.raw_clock_lead);
        // SAFETY: every thread has left the restorer's code and stack.
        let _ = unsafe { rustix::mm::munmap(RESTORER.start as *mut _, RESTORER.len()) };
        crate::tree::admit_tracers();
        crate::system_v::note_arrival(handoff.is_with_host);
        self.attributes.restore()?;
        self.nameless.restore()?;
        self.actions.restore()
    }

    pub fn name_executable(&self, executable: Option<BorrowedFd>) {
        self.attributes.name_executable(executable);
    }

    /// What a new copy does once it has its files: it makes the timers, queues the signals that were pending, and only
    /// then takes on the program's restraints.
    pub fn finish(&self, parking: &Parking) -> Result<(), Failure> {
        self.timers.restore(|old| {
            let thread = parking.threads().find(|thread| thread.id == old);
            thread.map_or(old, |thread| thread.new_id.load(Ordering::Acquire))
        })?;
        parking.queue_signals()?;
        self.protections.restore()?;
        self.attributes.restore_limits()
    }

    /// For the new copy once it has been chosen.
    pub fn start(&self) -> Result<(), Failure> {
        self.timers.start()?;
        self.protections.lock_future_memory();
        self.spent.into_iter().for_each(|(account, total)| account.resume(total));
        crate::usage::bequest::leave();
        Ok(())
    }
}
