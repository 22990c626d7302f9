//! The console's transcript, as its threads share it.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use causeway_keeper::Chunk;
use causeway_membership::{CopyId, Job};
use tokio::sync::watch;

use super::spool::Writer;
use super::transcript::{Entry, Transcript};

/// Most of its methods block for as long as nobody reads the job's output.
pub struct Book {
    transcript: Mutex<Transcript>,
    /// The job as of the last rollback. Copies of its earlier timelines are not heard.
    fence: Mutex<Option<Arc<Job>>>,
    spool: Option<Writer>,
    /// A failure of a standard stream, which ends the job.
    pub broken: watch::Sender<Option<io::Error>>,
}

impl Book {
    pub fn new(transcript: Transcript, spool: Option<Writer>) -> Self {
        Self {
            transcript: Mutex::new(transcript),
            fence: Mutex::default(),
            spool,
            broken: watch::Sender::default(),
        }
    }

    pub fn open(&self) -> MutexGuard<'_, Transcript> {
        self.transcript.lock().unwrap()
    }

    pub fn is_stored(&self) -> bool {
        self.spool.is_some()
    }

    pub fn fence(&self, job: &Arc<Job>) {
        *self.fence.lock().unwrap() = Some(job.clone());
    }

    /// This never blocks.
    pub fn hears(&self, copy: CopyId) -> bool {
        self.fence.lock().unwrap().as_ref().is_none_or(|job| job.is_of_timeline(copy.made_by))
    }

    pub fn enter(&self, entry: Entry) {
        self.write(self.open(), Some(entry));
    }

    /// Makes the entries so far last, or ends this process if another console has taken over.
    pub fn confirm_tenure(&self) {
        match self.spool.as_ref().map_or(Ok(true), Writer::commit) {
            Ok(true) => {}
            Ok(false) => std::process::exit(0),
            Err(error) => self.fail(error),
        }
    }

    pub fn say(&self, text: String) {
        self.enter(Entry::Notice(text));
    }

    /// Returns the number of the copy's next chunk.
    pub fn print(&self, copy: CopyId, chunk: Chunk) -> u64 {
        let transcript = self.open();
        let (number, expected) = (chunk.number, transcript.printer.next(copy));
        if !self.hears(copy) {
            return number + 1;
        }
        self.write(transcript, (number == expected).then_some(Entry::Output(copy, chunk)));
        expected + u64::from(number == expected)
    }

    /// Output that cannot be printed is dropped, so that the job, which this ends, can clear.
    fn write(&self, mut transcript: MutexGuard<Transcript>, entry: Option<Entry>) {
        let written = entry.map_or(Ok(()), |entry| {
            let stored = self.spool.as_ref().map_or(Ok(()), |spool| spool.append(&entry));
            transcript.apply(&entry).and(stored)
        });
        // Threads that wait for the disk together share one write.
        drop(transcript);
        written.unwrap_or_else(|error| self.fail(error));
        self.confirm_tenure();
    }

    pub fn fail(&self, error: io::Error) {
        self.broken.send_if_modified(|broken| broken.is_none() && broken.replace(error).is_none());
    }
}
