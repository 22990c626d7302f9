//! Ties a kept directory to the state of the job's files.
//!
//! A ticket in the undo journal names the one directory that fits the files, and goes when ranks run. So neither a
//! directory nor a copy of it is resumed twice. Whoever works with the directory holds a lock on the ticket.

use std::fs::{File, TryLockError};
use std::io::{self, Read, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};

use crate::journal_lock::JournalLock;

const TICKET: &str = "ticket";

/// The console that kept the job may still be on its way out.
const LOCK_WAIT_MAX: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub struct TicketLock {
    _locked: File,
}

impl TicketLock {
    /// It takes the place of any earlier one.
    pub fn make(journal_lock: &JournalLock, ticket: u64) -> io::Result<Self> {
        let write = |mut draft: &File| draft.lock().and_then(|()| write!(draft, "{ticket:016x}"));
        let _locked = journal_lock.publish(TICKET, write)?;
        journal_lock.sync().map(|()| Self { _locked })
    }

    pub fn take(journal: &Path, ticket: u64) -> anyhow::Result<Self> {
        const SPENT: &str = "the job has run on since, so its files no longer fit";
        let path = journal.join(TICKET);
        ensure!(!Self::is_spent(journal, ticket), SPENT);
        let unusable = || format!("cannot lock {}", path.display());
        let mut file = File::options().read(true).write(true).open(&path).with_context(unusable)?;
        let began = Instant::now();
        while let Err(error) = file.try_lock() {
            match error {
                TryLockError::WouldBlock if began.elapsed() < LOCK_WAIT_MAX => {
                    std::thread::sleep(RETRY_DELAY)
                }
                TryLockError::WouldBlock => bail!("another command is resuming it"),
                TryLockError::Error(error) => return Err(error).with_context(unusable),
            }
        }
        // The last holder may have withdrawn or replaced it.
        let mut text = String::new();
        file.read_to_string(&mut text).with_context(unusable)?;
        let is_current = std::fs::read_to_string(&path).is_ok_and(|named| named == text);
        ensure!(is_current && text == format!("{ticket:016x}"), SPENT);
        Ok(Self { _locked: file })
    }

    /// Whether this ticket is known to have been withdrawn or replaced.
    pub fn is_spent(journal: &Path, ticket: u64) -> bool {
        match std::fs::read_to_string(journal.join(TICKET)) {
            Ok(text) => text != format!("{ticket:016x}"),
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        }
    }

    pub fn withdraw(journal_lock: &JournalLock) -> io::Result<()> {
        journal_lock.discard(TICKET)
    }
}
