//! Carries the standard streams of a job's ranks between their keepers and the console.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io;
use std::rc::Rc;
use std::time::{Duration, Instant};

use causeway_keeper::ToKeeper;
use causeway_mesh::Stream;
use causeway_wire::{HostId, Lane};
use tokio::sync::mpsc;

use crate::console::{FromConsole, TERMINAL_SERVICE, ToConsole};
use crate::job::LocalJob;
use crate::job::fence::Changes;

const RECONNECT_DELAY: Duration = Duration::from_millis(200);

/// The way to the console. Its queue is bounded by what the keepers may have unconfirmed.
pub struct Terminal {
    outgoing: mpsc::UnboundedSender<(ToConsole, Changes)>,
    contact: Rc<RefCell<Contact>>,
}

#[derive(Default)]
struct Contact {
    stream: Option<Stream>,
    failing_since: Option<Instant>,
}

impl Terminal {
    /// How long the console has not been heard from.
    pub fn silence(&self) -> Duration {
        let contact = self.contact.borrow();
        let failing = contact.failing_since.map(|since| since.elapsed());
        failing.max(contact.stream.as_ref().map(Stream::silence)).unwrap_or_default()
    }
}

pub trait Failure {
    /// Whether the peer does not listen, or has no room for another stream.
    fn is_refusal(&self) -> bool;
}

impl Failure for io::Error {
    fn is_refusal(&self) -> bool {
        self.kind() == io::ErrorKind::ConnectionRefused
    }
}

impl Failure for anyhow::Error {
    fn is_refusal(&self) -> bool {
        self.downcast_ref().is_some_and(io::Error::is_refusal)
    }
}

impl LocalJob {
    /// Does something that needs the console, and begins it again if the console is replaced meanwhile,
    /// or turns the call away, as a standby does until it serves.
    pub async fn with_console<T, E: Failure>(
        &self,
        work: impl AsyncFn(HostId) -> Result<T, E>,
    ) -> Result<T, E> {
        loop {
            let console = self.replica().await.console();
            tokio::select! {
                done = work(console) => match done {
                    Err(error) if error.is_refusal() => tokio::time::sleep(RECONNECT_DELAY).await,
                    done => return done,
                },
                _ = self.replica_when(|job| job.console() != console) => {}
            }
        }
    }

    pub fn tell_console(self: &Rc<Self>, message: ToConsole) {
        let _ = self.open_terminal().send((message, self.changes_so_far()));
    }

    /// Connects to the console, unless that is done.
    pub fn open_terminal(self: &Rc<Self>) -> mpsc::UnboundedSender<(ToConsole, Changes)> {
        let mut terminal = self.terminal.borrow_mut();
        let terminal = terminal.get_or_insert_with(|| {
            let (outgoing, queue) = mpsc::unbounded_channel();
            let contact = Rc::new(RefCell::default());
            self.spawn(self.clone().keep_terminal(queue, Rc::clone(&contact)));
            Terminal { outgoing, contact }
        });
        terminal.outgoing.clone()
    }

    async fn keep_terminal(
        self: Rc<Self>,
        mut queue: mpsc::UnboundedReceiver<(ToConsole, Changes)>,
        contact: Rc<RefCell<Contact>>,
    ) {
        // What followed a gap would be spliced to what came before it.
        let mut cut_short = BTreeSet::new();
        loop {
            let console = self.replica().await.console();
            let stream = self.node.mesh.connect(console, TERMINAL_SERVICE, Lane::Small);
            contact.borrow_mut().stream = Some(stream.clone());
            let (mut reader, mut writer) = stream.clone().messages();
            let send = async {
                while let Some((mut message, changes)) = queue.recv().await {
                    // A line such as "checkpoint saved" must not be seen unless it is true.
                    if let ToConsole::Output(copy, chunk) = &mut message
                        && (cut_short.contains(&(*copy, chunk.channel)) || !changes.settled().await)
                    {
                        cut_short.insert((*copy, chunk.channel));
                        chunk.bytes.clear();
                    }
                    // A call that cannot be undone waits until the console has confirmed its notice,
                    // so none runs unheard.
                    if !self.abandoned.get() {
                        writer.send(&message).await?;
                    }
                }
                io::Result::Ok(())
            };
            let receive = async {
                while let Ok(message) = reader.expect().await {
                    contact.borrow_mut().failing_since = None;
                    self.hear_console(message);
                }
            };
            tokio::select! {
                _ = send => {}
                () = receive => {}
                _ = self.replica_when(|job| job.console() != console) => {}
            }
            stream.abort();
            contact.borrow_mut().failing_since.get_or_insert_with(Instant::now);
            tokio::time::sleep(RECONNECT_DELAY).await;
            while queue.try_recv().is_ok() {}
            self.processes.borrow().values().for_each(|process| process.send(ToKeeper::Repeat));
            self.own_pids().into_iter().for_each(|(copy, _)| self.report_pid(copy));
        }
    }

    fn hear_console(&self, message: FromConsole) {
        let (copy, message) = match message {
            FromConsole::Taken(copy, before) => (copy, ToKeeper::Taken(before)),
            FromConsole::Input(copy, input) => {
                self.doubt_input();
                (copy, ToKeeper::Input(input))
            }
        };
        if let Some(process) = self.processes.borrow().get(&copy) {
            process.send(message);
        }
    }
}
