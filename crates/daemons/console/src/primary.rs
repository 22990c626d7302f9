//! The console that is in charge of a job, with its streams: the `run` command, or a detached job's daemon.

use std::io::{self, IsTerminal};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use causeway_membership::messages::ConsoleRequest;
use causeway_membership::{ConsoleSite, Job};
use causeway_membership_driver::{Client, NoLeader};

use super::daemon::Daemon;
use super::input::{Feeder, SavedInput, Source};
use super::kept::KeptJob;
use super::output::Printer;
use super::patient::Patient;
use super::transcriber::Transcriber;
use super::transcript::{Entry, Sink, Transcript};

/// How often unfinished lines, such as prompts, are shown on a terminal.
const PROMPT_DELAY: Duration = Duration::from_millis(500);

pub struct Primary {
    pub transcriber: Arc<Transcriber>,
    pub feeder: Arc<Feeder>,
    /// The name of the job's hidden directories.
    pub store: String,
    pub daemon: Option<Arc<Daemon>>,
    /// The job, if an earlier console has created it.
    pub inherited: Option<Arc<Job>>,
}

pub fn new_store_name() -> String {
    format!("{}{:012x}", causeway_undo::STORE_PREFIX, rand::random::<u64>() >> 16)
}

pub fn own(stream: impl AsFd) -> io::Result<Patient> {
    stream.as_fd().try_clone_to_owned().map(Patient::new)
}

/// A transcript that prints on this process's streams.
pub fn printing_transcript(label: bool) -> io::Result<Transcript> {
    let (output, error) = (io::stdout(), io::stderr());
    let (first, second): (Sink, Sink) = (Box::new(own(&output)?), Box::new(own(&error)?));
    let mut printer = Printer::on((first, output.as_fd()), (second, error.as_fd()))?;
    label.then(|| printer.label());
    Ok(Transcript::new(printer))
}

impl Primary {
    pub fn foreground(label: bool, resumed: Option<&KeptJob>) -> io::Result<Self> {
        let transcriber = Arc::new(Transcriber::new(printing_transcript(label)?, None));
        let (prompted, broken, forgetful) =
            (transcriber.clone(), transcriber.clone(), transcriber.clone());
        if io::stdout().is_terminal() {
            std::thread::spawn(move || {
                while prompted.open().printer.show_prompts().is_ok() {
                    std::thread::sleep(PROMPT_DELAY);
                }
            });
        }
        let on_loss = move |error| {
            forgetful.enter(Entry::Irreversible(format!(
                "its standard input could not be saved: {error}"
            )))
        };
        let (source, saved) = match resumed.map(KeptJob::input).transpose()? {
            Some((file, saved)) => (Source::after(file, saved, io::stdin())?, saved),
            None => (Source::of(io::stdin())?, SavedInput::default()),
        };
        let store = resumed.map_or_else(new_store_name, KeptJob::store_name);
        let feeder = Feeder::start(source, saved, move |error| broken.fail(error), on_loss);
        Ok(Self { transcriber, feeder: feeder.into(), store, daemon: None, inherited: None })
    }

    /// Tells the log where the console is.
    pub async fn take_over(&self, client: &Client, job: &Arc<Job>) -> anyhow::Result<()> {
        if let Some(daemon) = &self.daemon {
            return daemon.take_over(client, job, &self.transcriber).await;
        }
        let host_name = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let site = ConsoleSite { host_name, node: None, spool: None };
        let (client, job, claim) = (client.clone(), job.id(), ConsoleRequest::Claim(site));
        tokio::spawn(async move {
            while client
                .console(job, claim.clone())
                .await
                .is_err_and(|error| error.is::<NoLeader>())
            {}
        });
        Ok(())
    }
}
