//! Enters the job's output and the console's own messages in the transcript, for all of the console's threads.

mod changes;
mod recording;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Once};
use std::time::Duration;

use causeway_keeper::{Channel, Chunk};
use causeway_membership::messages::ConsoleRequest;
use causeway_membership::{CopyId, Job};
use causeway_membership_driver::Client;
use causeway_wire::JobId;
use tokio::sync::watch;

use self::recording::Recording;
use super::record::Record;
use super::spool::Writer;
use super::transcript::{Entry, Transcript};

/// How long a failed file call is held up for the log, which may have no leader.
const LOGGING_TIME_MAX: Duration = Duration::from_secs(20);
const LAST_PRINT_TIME_MAX: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Most of its methods block for as long as nobody reads the job's output.
pub struct Transcriber {
    transcript: Mutex<Transcript>,
    /// The job as of the last rollback. Copies of its earlier timelines are not heard.
    fence: Mutex<Option<Arc<Job>>>,
    spool: Option<Writer>,
    recording: Recording,
    has_read_input: Once,
    has_stopped_printing: AtomicBool,
    /// A failure of a standard stream, which ends the job.
    pub broken: watch::Sender<Option<io::Error>>,
    /// Why the file server has first failed a rank.
    files_failure: watch::Sender<Option<String>>,
    is_files_failure_logged: (Mutex<bool>, Condvar),
    is_break_logged: watch::Sender<bool>,
}

impl Transcriber {
    pub fn new(transcript: Transcript, spool: Option<Writer>) -> Self {
        let earlier = transcript.have_files_failed.then(|| "a rank's use of a file failed".into());
        Self {
            files_failure: watch::Sender::new(earlier),
            is_files_failure_logged: Default::default(),
            is_break_logged: watch::Sender::default(),
            transcript: Mutex::new(transcript),
            fence: Mutex::default(),
            spool,
            has_stopped_printing: false.into(),
            has_read_input: Once::new(),
            recording: Recording::default(),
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
    pub fn confirm_primary(&self) {
        match self.spool.as_ref().map_or(Ok(true), Writer::commit) {
            Ok(true) => {}
            Ok(false) => std::process::exit(0),
            Err(error) => self.fail(error),
        }
    }

    pub fn say(&self, text: String) {
        self.enter(Entry::Notice(text));
    }

    /// For a console that leaves before its job has ended. It does not wait long for a reader.
    pub async fn print_held_output(self: &Arc<Self>) {
        let transcriber = self.clone();
        let printed = tokio::task::spawn_blocking(move || transcriber.let_output_go());
        let _ = tokio::time::timeout(LAST_PRINT_TIME_MAX, printed).await;
    }

    pub fn let_output_go(&self) {
        let mut transcript = self.open();
        self.with_record(Record::let_go);
        transcript.printer.let_go().unwrap_or_else(|error| self.fail(error));
    }

    /// For ranks that run on though their job is kept. What they print is not confirmed.
    pub fn stop_printing(&self) {
        self.has_stopped_printing.store(true, Ordering::SeqCst);
    }

    /// Returns the number of the copy's next chunk.
    pub fn print(&self, copy: CopyId, chunk: Chunk) -> u64 {
        let transcript = self.open();
        let (number, expected) = (chunk.number, transcript.printer.next(copy));
        if !self.hears(copy) {
            return number + 1;
        } else if self.has_stopped_printing.load(Ordering::SeqCst) {
            return expected;
        } else if number == expected && chunk.channel == Channel::Changed {
            changes::pass_on(&chunk.bytes);
        }
        self.write(transcript, (number == expected).then_some(Entry::Output(copy, chunk)));
        expected + u64::from(number == expected)
    }

    /// Output that cannot be printed is dropped, so that the job, which this ends, can clear.
    fn write(&self, mut transcript: MutexGuard<Transcript>, entry: Option<Entry>) {
        let written = entry.map_or(Ok(()), |entry| {
            let stored = self.spool.as_ref().map_or(Ok(()), |spool| spool.append(&entry));
            self.apply(&mut transcript, &entry).and(stored)
        });
        // Threads that wait for the disk together share one write.
        drop(transcript);
        written.unwrap_or_else(|error| self.fail(error));
        self.confirm_primary();
    }

    /// Comes before a rank gets any.
    pub fn note_input(&self) {
        self.has_read_input.call_once(|| self.enter(Entry::InputRead));
    }

    pub fn fail(&self, error: io::Error) {
        self.broken.send_if_modified(|broken| broken.is_none() && broken.replace(error).is_none());
    }

    /// Returns once the log has the failure, so that the rank cannot end the job as a success first.
    pub fn fail_files(&self, cause: String) {
        self.enter(Entry::FilesFailed);
        self.say(cause.clone());
        self.files_failure.send_if_modified(|it| it.is_none() && it.replace(cause).is_none());
        let (is_logged, changed) = &self.is_files_failure_logged;
        tokio::task::block_in_place(|| {
            drop(changed.wait_timeout_while(is_logged.lock().unwrap(), LOGGING_TIME_MAX, |it| !*it))
        });
    }

    /// For the same reason, output that was dropped is confirmed only after this.
    pub async fn until_any_break_is_logged(&self) {
        if self.broken.borrow().is_some() {
            self.is_break_logged.subscribe().wait_for(|&is_logged| is_logged).await.ok();
        }
    }

    /// Tells the log of this console's failures, so that every command gives the same status.
    pub async fn log_failures(self: Arc<Self>, client: Client, job: JobId) {
        let log = async |request: ConsoleRequest| {
            while client.console(job, request.clone()).await.is_err() {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        };
        let files = async {
            let mut failure = self.files_failure.subscribe();
            let cause = failure.wait_for(Option::is_some).await.ok()?.clone()?;
            log(ConsoleRequest::Fail(cause)).await;
            *self.is_files_failure_logged.0.lock().unwrap() = true;
            self.is_files_failure_logged.1.notify_all();
            Some(())
        };
        let streams = async {
            let mut broken = self.broken.subscribe();
            let cause =
                broken.wait_for(Option::is_some).await.ok()?.as_ref().map(describe_break)?;
            log(ConsoleRequest::GiveUp(cause)).await;
            Some(self.is_break_logged.send_replace(true))
        };
        tokio::join!(files, streams);
    }
}

pub fn describe_break(error: &io::Error) -> String {
    format!("cannot read the job's input or write its output: {error}")
}
