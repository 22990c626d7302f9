//! The services that `run` offers its job's nodes: context, standard streams and files.

use std::collections::BTreeSet;

use std::io::{self, IsTerminal};
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use causeway_agent::console::{CONTEXT_SERVICE, Context, FromConsole, TERMINAL_SERVICE, ToConsole};
use causeway_files::{Marker, SESSION_SERVICE, Server};
use causeway_membership::Job;
use causeway_mesh::{Mesh, Stream};
use causeway_wire::NodeId;
use tokio::sync::{mpsc, watch};

use super::input::Feeder;
use super::output::Printer;
use super::patient::Patient;

/// How far the console's view of the job may lag a node's.
const LOG_DELAY_MAX: Duration = Duration::from_secs(60);

/// How often unfinished lines, such as prompts, are shown on a terminal.
const PROMPT_DELAY: Duration = Duration::from_millis(500);

pub struct Console {
    context: Context,
    files: Server,
    marker: Mutex<Weak<Marker>>,
    printer: Mutex<Printer<Patient>>,
    feeder: Feeder,
    nodes: watch::Sender<Nodes>,
    /// A failure of a standard stream, which ends the job.
    pub broken: watch::Sender<Option<io::Error>>,
}

#[derive(Default)]
struct Nodes {
    /// Only these may use the job's files. A node that was given up is thereby fenced.
    hosts: BTreeSet<NodeId>,
    /// These may still say why a rank failed to start.
    ever: BTreeSet<NodeId>,
}

impl Console {
    pub fn start(
        mesh: &Mesh,
        context: Context,
        files: Server,
        label: bool,
    ) -> io::Result<Arc<Self>> {
        let own = |stream: &dyn AsFd| stream.as_fd().try_clone_to_owned().map(Patient::new);
        let broken = watch::Sender::default();
        let (served, write_lost) = (files.clone(), broken.clone());
        tokio::spawn(async move { write_lost.send_replace(Some(served.loss().await)) });
        let input_broken = broken.clone();
        let console = Arc::new(Self {
            context,
            files: files.clone(),
            marker: Mutex::default(),
            printer: Mutex::new(Printer::new(own(&io::stdout())?, own(&io::stderr())?, label)),
            feeder: Feeder::start(own(&io::stdin())?, move |error| {
                drop(input_broken.send_replace(Some(error)))
            }),
            nodes: watch::Sender::default(),
            broken,
        });
        tokio::spawn(files.serve_blocks(mesh.clone()));
        console.offer(mesh, CONTEXT_SERVICE, |nodes| &nodes.hosts, Self::serve_context);
        console.offer(mesh, TERMINAL_SERVICE, |nodes| &nodes.ever, Self::serve_terminal);
        console.offer(mesh, SESSION_SERVICE, |nodes| &nodes.hosts, Self::serve_files);
        if io::stdout().is_terminal() {
            let console = console.clone();
            std::thread::spawn(move || {
                while console.release_lines().is_ok() {
                    std::thread::sleep(PROMPT_DELAY);
                }
            });
        }
        Ok(console)
    }

    /// Takes note of a new version of the job.
    pub fn follow(&self, job: &Job) {
        self.nodes.send_modify(|nodes| {
            nodes.hosts = job.hosts().clone();
            nodes.ever.extend(job.hosts());
        });
        self.files.retain_nodes(|node| job.hosts().contains(&node));
    }

    pub fn release_lines(&self) -> io::Result<()> {
        self.printer.lock().unwrap().release()
    }

    fn offer<F: Future<Output = io::Result<()>> + Send>(
        self: &Arc<Self>,
        mesh: &Mesh,
        service: &str,
        allowed: fn(&Nodes) -> &BTreeSet<NodeId>,
        serve: impl Fn(Arc<Self>, Stream) -> F + Copy + Send + 'static,
    ) {
        let (console, mut listener) = (self.clone(), mesh.listen(service));
        tokio::spawn(async move {
            loop {
                let (console, stream) = (console.clone(), listener.accept().await);
                tokio::spawn(async move {
                    let (mut nodes, node) = (console.nodes.subscribe(), NodeId(stream.peer()));
                    let admitted = nodes.wait_for(|nodes| allowed(nodes).contains(&node));
                    let admitted = tokio::time::timeout(LOG_DELAY_MAX, admitted).await.is_ok();
                    if !admitted || serve(console, stream.clone()).await.is_err() {
                        stream.abort();
                    }
                });
            }
        });
    }

    async fn serve_context(self: Arc<Self>, stream: Stream) -> io::Result<()> {
        let marker = self.marker();
        let (mut reader, mut writer) = stream.messages::<(), _>();
        writer.send(&Context { shares: marker.shares.clone(), ..self.context.clone() }).await?;
        while reader.receive().await?.is_some() {}
        Ok(())
    }

    /// The markers lie in the job's directories only while some node is looking for them.
    fn marker(&self) -> Arc<Marker> {
        let mut shared = self.marker.lock().unwrap();
        let marker =
            shared.upgrade().unwrap_or_else(|| Arc::new(Marker::place(self.files.roots())));
        *shared = Arc::downgrade(&marker);
        marker
    }

    async fn serve_files(self: Arc<Self>, stream: Stream) -> io::Result<()> {
        let node = NodeId(stream.peer());
        self.files.serve_session(node, stream, || self.nodes.borrow().hosts.contains(&node)).await
    }

    async fn serve_terminal(self: Arc<Self>, stream: Stream) -> io::Result<()> {
        let (mut reader, mut writer) = stream.messages();
        let (fed, mut inputs) = mpsc::unbounded_channel();
        let mut feeding = tokio::task::JoinSet::new();
        loop {
            let console = self.clone();
            tokio::select! {
                Some(input) = inputs.recv() => writer.send(&input).await?,
                message = reader.expect() => match message? {
                    ToConsole::Output(copy, chunk) => {
                        let next = tokio::task::spawn_blocking(move || console.print(copy, chunk)).await?;
                        writer.send(&FromConsole::Taken(copy, next)).await?;
                    }
                    ToConsole::InputWanted(copy, offset) => {
                        while feeding.try_join_next().is_some() {}
                        let fed = fed.clone();
                        feeding.spawn(async move {
                            console.feeder.read(offset).await.map(|input| fed.send(FromConsole::Input(copy, input)).is_ok())
                        });
                    }
                },
            }
        }
    }

    /// Output that cannot be printed is dropped, so that the job, which this ends, can clear.
    fn print(&self, copy: causeway_membership::CopyId, chunk: causeway_keeper::Chunk) -> u64 {
        let next = chunk.number + 1;
        self.printer.lock().unwrap().print(copy, chunk).unwrap_or_else(|error| {
            self.broken
                .send_if_modified(|broken| broken.is_none() && broken.replace(error).is_none());
            next
        })
    }
}
