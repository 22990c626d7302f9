//! The links of one service: at most one to each host, with sends that never wait.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::time::Duration;

use causeway_membership::messages::{LinkEvent, Post};
use causeway_mesh::{Listener, Mesh, Stream};
use causeway_wire::{HostId, Lane};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

/// The most messages queued for one link. A peer that falls further behind starts afresh.
const OUTGOING_MAX: usize = 4096;

/// The most messages read and not yet handled. Past it, the streams push back.
const INCOMING_MAX: usize = 1024;

const LINKS_MAX: usize = 1 << 16;

/// A link costs little to make again, so one to a host that has gone, such as a command, is not kept long.
const PATIENCE: Duration = Duration::from_secs(30);

const REDIAL_DELAY: Duration = Duration::from_millis(100);

/// The pace at which a peer is dialled again after this host closed its link.
const CLOSED_DELAY: Duration = Duration::from_millis(300);

enum Incoming<In> {
    /// From the link with this serial number. No message means that it has ended.
    Read(HostId, u64, Option<In>),
    Redial(HostId),
}

struct Open<Out> {
    serial: u64,
    stream: Stream,
    outgoing: mpsc::Sender<Out>,
    task: JoinHandle<()>,
}

impl<Out> Drop for Open<Out> {
    fn drop(&mut self) {
        self.task.abort();
        self.stream.abort();
    }
}

/// Whether the second host may connect to the first.
type Admission = fn(HostId, HostId) -> bool;

pub struct Links<In, Out> {
    mesh: Mesh,
    service: &'static str,
    listener: Option<(Listener, Admission)>,
    dialled: BTreeSet<HostId>,
    open: BTreeMap<HostId, Open<Out>>,
    serial: u64,
    ready: VecDeque<(HostId, LinkEvent<In>)>,
    sender: mpsc::Sender<Incoming<In>>,
    incoming: mpsc::Receiver<Incoming<In>>,
}

impl<In, Out> Links<In, Out>
where
    In: DeserializeOwned + Send + 'static,
    Out: Serialize + Send + Sync + 'static,
{
    /// Links that this host dials: see [`Self::dial`].
    pub fn new(mesh: &Mesh, service: &'static str) -> Self {
        let (sender, incoming) = mpsc::channel(INCOMING_MAX);
        Self {
            mesh: mesh.clone(),
            service,
            listener: None,
            dialled: BTreeSet::new(),
            open: BTreeMap::new(),
            serial: 0,
            ready: VecDeque::new(),
            sender,
            incoming,
        }
    }

    /// Links that others dial. `admits` takes this host and the authenticated peer.
    pub fn listen(mesh: &Mesh, service: &'static str, admits: Admission) -> Self {
        Self { listener: Some((mesh.listen(service), admits)), ..Self::new(mesh, service) }
    }

    /// As [`Self::listen`], for a service that itself keeps a reader from acting.
    pub fn listen_to_readers_too(mesh: &Mesh, service: &'static str, admits: Admission) -> Self {
        Self {
            listener: Some((mesh.listen_to_readers_too(service), admits)),
            ..Self::new(mesh, service)
        }
    }

    /// Keeps a link to each of `hosts`, and no longer to those of an earlier call.
    pub fn dial(&mut self, hosts: impl IntoIterator<Item = HostId>) {
        let before = std::mem::replace(&mut self.dialled, hosts.into_iter().collect());
        for host in &before ^ &self.dialled {
            if self.dialled.contains(&host) {
                self.redial(host);
            } else {
                self.fail(host);
            }
        }
    }

    /// Waits for something to happen. Safe to cancel.
    pub async fn next(&mut self) -> (HostId, LinkEvent<In>) {
        loop {
            if let Some(event) = self.try_next() {
                return event;
            }
            let accept = async {
                match &mut self.listener {
                    Some((listener, _)) => listener.accept().await,
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                Some(incoming) = self.incoming.recv() => self.take(incoming),
                stream = accept => self.admit(stream),
            }
        }
    }

    /// What has already happened. Take all of it before answering, and answers merge.
    pub fn try_next(&mut self) -> Option<(HostId, LinkEvent<In>)> {
        while self.ready.is_empty() {
            let incoming = self.incoming.try_recv().ok()?;
            self.take(incoming);
        }
        self.ready.pop_front()
    }

    pub fn post(&mut self, posts: impl IntoIterator<Item = Post<Out>>) {
        for post in posts {
            match post {
                Post::Send(host, message) => self.send(host, message),
                Post::Close(host) => self.close(host, CLOSED_DELAY),
            }
        }
    }

    /// Ends a link, as if it had failed.
    pub fn fail(&mut self, host: HostId) {
        if self.open.contains_key(&host) {
            self.close(host, REDIAL_DELAY);
            self.ready.push_back((host, LinkEvent::Down));
        }
    }

    /// The same, also for a link that the host has dialled and that is not yet taken up.
    pub fn fail_dialler(&mut self, host: HostId) {
        while let Some(stream) = self.listener.as_mut().and_then(|it| it.0.try_accept()) {
            self.admit(stream);
        }
        self.fail(host);
    }

    fn admit(&mut self, stream: Stream) {
        let is_welcome =
            self.listener.as_ref().is_some_and(|it| it.1(self.mesh.id(), stream.peer()));
        if is_welcome && self.open.len() < LINKS_MAX {
            self.adopt(stream);
        } else {
            tracing::warn!(peer = ?stream.peer(), self.service, "refused a link");
            stream.abort();
        }
    }

    fn send(&mut self, host: HostId, message: Out) {
        // A message is meant for the link that the caller knows of, not for one that replaced it.
        let is_replaced =
            self.ready.iter().any(|(at, link)| *at == host && matches!(link, LinkEvent::Up));
        let open = self.open.get(&host).filter(|_| !is_replaced);
        if open.is_some_and(|open| open.outgoing.try_send(message).is_err()) {
            self.fail(host);
        }
    }

    fn close(&mut self, host: HostId, delay: Duration) {
        self.ready.retain(|(at, link)| *at != host || matches!(link, LinkEvent::Down));
        if self.open.remove(&host).is_some() && self.dialled.contains(&host) {
            let sender = self.sender.clone();
            tokio::spawn(async move {
                tokio::time::sleep(delay).await;
                sender.send(Incoming::Redial(host)).await.ok();
            });
        }
    }

    fn take(&mut self, incoming: Incoming<In>) {
        match incoming {
            Incoming::Read(host, serial, _)
                if self.open.get(&host).is_none_or(|at| at.serial != serial) => {}
            Incoming::Read(host, _, Some(message)) => {
                self.ready.push_back((host, LinkEvent::Message(message)))
            }
            Incoming::Read(host, _, None) => self.fail(host),
            Incoming::Redial(host) => self.redial(host),
        }
    }

    fn redial(&mut self, host: HostId) {
        if self.dialled.contains(&host) && !self.open.contains_key(&host) {
            self.adopt(self.mesh.connect(host, self.service, Lane::Control));
        }
    }

    fn adopt(&mut self, stream: Stream) {
        stream.set_patience(PATIENCE);
        self.serial += 1;
        let (host, serial, service) = (stream.peer(), self.serial, self.service);
        let (outgoing, mut queue) = mpsc::channel(OUTGOING_MAX);
        let (mut reader, mut writer) = stream.clone().messages::<In, Out>();
        let sender = self.sender.clone();
        let task = tokio::spawn(async move {
            let read = async {
                while let Some(message) = reader.receive().await? {
                    sender.send(Incoming::Read(host, serial, Some(message))).await.ok();
                }
                io::Result::Ok(())
            };
            let write = async {
                while let Some(message) = queue.recv().await {
                    writer.send(&message).await?;
                }
                Ok(())
            };
            let result = tokio::select! { result = read => result, result = write => result };
            tracing::debug!(?host, service, ?result, "a link ended");
            sender.send(Incoming::Read(host, serial, None)).await.ok();
        });
        self.open.insert(host, Open { serial, stream, outgoing, task });
        self.ready.push_back((host, LinkEvent::Up));
    }
}
