//! Carries the standard streams of a job's ranks between their keepers and the console.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io;
use std::rc::Rc;
use std::time::{Duration, Instant};

use causeway_keeper::ToKeeper;
use causeway_membership::CopyId;
use causeway_mesh::Stream;
use causeway_wire::Lane;
use tokio::sync::mpsc;

use crate::console::{FromConsole, TERMINAL_SERVICE, ToConsole};
use crate::job::mount::{Changes, Mount};
use crate::job::processes::Processes;
use crate::job::scope::{RECONNECT_DELAY, Scope};

/// The way to the console. Its queue is bounded by what the keepers may have unconfirmed.
struct Connection {
    outgoing: mpsc::UnboundedSender<(ToConsole, Changes)>,
    contact: Rc<RefCell<Contact>>,
}

#[derive(Default)]
struct Contact {
    stream: Option<Stream>,
    failing_since: Option<Instant>,
}

impl Connection {
    fn silence(&self) -> Duration {
        let contact = self.contact.borrow();
        let failing = contact.failing_since.map(|since| since.elapsed());
        failing.max(contact.stream.as_ref().map(Stream::silence)).unwrap_or_default()
    }
}

/// This node's one stream to the console, for all of the job's ranks.
pub struct Terminal {
    scope: Rc<Scope>,
    processes: Rc<Processes>,
    mount: Rc<Mount>,
    connection: RefCell<Option<Connection>>,
}

impl Terminal {
    pub fn new(scope: &Rc<Scope>, processes: &Rc<Processes>, mount: &Rc<Mount>) -> Rc<Self> {
        Rc::new(Self {
            scope: scope.clone(),
            processes: processes.clone(),
            mount: mount.clone(),
            connection: Default::default(),
        })
    }

    pub fn is_open(&self) -> bool {
        self.connection.borrow().is_some()
    }

    pub fn close(&self) {
        self.connection.take();
    }

    /// How long the console has not been heard from, since the terminal was opened.
    pub fn silence(&self) -> Duration {
        self.connection.borrow().as_ref().map(Connection::silence).unwrap_or_default()
    }

    pub fn report_pid(self: &Rc<Self>, copy: CopyId) {
        self.processes.own_pid(copy).inspect(|&pid| self.tell(ToConsole::Pid(copy, pid)));
    }

    pub fn tell(self: &Rc<Self>, message: ToConsole) {
        let _ = self.open().send((message, self.mount.changes_so_far()));
    }

    /// Connects to the console, unless that is done.
    pub fn open(self: &Rc<Self>) -> mpsc::UnboundedSender<(ToConsole, Changes)> {
        let mut terminal = self.connection.borrow_mut();
        let terminal = terminal.get_or_insert_with(|| {
            let (outgoing, queue) = mpsc::unbounded_channel();
            let contact = Rc::new(RefCell::default());
            self.scope.spawn(self.clone().keep_terminal(queue, Rc::clone(&contact)));
            Connection { outgoing, contact }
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
            let console = self.scope.replica().await.console();
            let stream = self.scope.node.mesh.connect(console, TERMINAL_SERVICE, Lane::Small);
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
                    if !self.scope.is_abandoned() {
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
                _ = self.scope.replica_when(|job| job.console() != console) => {}
            }
            stream.abort();
            contact.borrow_mut().failing_since.get_or_insert_with(Instant::now);
            tokio::time::sleep(RECONNECT_DELAY).await;
            while queue.try_recv().is_ok() {}
            self.processes.tell_keepers(ToKeeper::Repeat);
            self.processes.own_pids().into_iter().for_each(|(copy, _)| self.report_pid(copy));
        }
    }

    fn hear_console(&self, message: FromConsole) {
        let (copy, message) = match message {
            FromConsole::Taken(copy, before) => (copy, ToKeeper::Taken(before)),
            FromConsole::Input(copy, input) => {
                self.mount.doubt_input();
                (copy, ToKeeper::Input(input))
            }
        };
        if let Some(process) = self.processes.table().get(&copy) {
            process.send(message);
        }
    }
}
