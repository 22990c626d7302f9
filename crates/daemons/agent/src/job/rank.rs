//! The agent's end of its conversation with each rank.

pub mod keys;
mod wrapped;

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::rc::Rc;
use std::sync::Arc;

use anyhow::{Context, ensure};
use causeway_membership::{CopyId, Job};
use causeway_mesh::{MessageReader, Reach};
use causeway_wire::local::{Notice, Question, RankState, Stage, Ticket, ToAgent, ToRank, Welcome};
use causeway_wire::{Epoch, MemberId, codec};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use crate::job::LocalJob;
use crate::job::process::Process;

/// Up to this many, telling each rank of each arrival costs less than starting them does.
const NEIGHBOURS_TOLD_AT_ONCE: usize = 16;

type Outgoing = (ToRank, Option<OwnedFd>);

/// Who has called with a ticket.
enum Identity {
    Rank(CopyId),
    /// Another process has used the ticket first.
    Taken,
    /// No keeper here has a running process with the ticket.
    Orphan,
}

/// A connection to a rank, and what the rank has been told on it.
pub struct Link {
    outgoing: mpsc::UnboundedSender<Outgoing>,
    hang_up: CancellationToken,
    epoch: Option<Epoch>,
    /// The version of the job that it has heard of.
    version: u64,
    notice: Option<Notice>,
    neighbours: Vec<(MemberId, u32)>,
    reach: Reach,
    /// It was told to freeze, so this connection says nothing about whether it runs.
    pub frozen: bool,
    pub allotment: Option<causeway_wire::cores::Allotment>,
}

impl Link {
    pub fn send(&self, message: ToRank, descriptor: Option<OwnedFd>) {
        // A connection that has broken is removed when its reader sees that.
        let _ = self.outgoing.send((message, descriptor));
    }

    /// Ends the connection. What the rank has said is still read.
    pub fn hang_up(&self) {
        self.hang_up.cancel();
    }

    /// Each list wakes its rank. So while many are starting, a rank gets one only when it has doubled or
    /// is whole, and once it is dismissed it gets none. The agent carries its frames for the others.
    fn introduce(&mut self, neighbours: &[(MemberId, u32)], processes: usize) {
        let told = self.neighbours.len();
        let is_growing =
            told >= NEIGHBOURS_TOLD_AT_ONCE && neighbours.starts_with(&self.neighbours);
        let can_wait = is_growing && neighbours.len() < processes.min(2 * told);
        let is_dismissed = self.notice.as_ref().is_some_and(|notice| notice.dismissed);
        if !can_wait && !is_dismissed && self.neighbours != neighbours {
            self.neighbours = neighbours.to_vec();
            self.send(ToRank::Neighbours(neighbours.to_vec()), None);
        }
    }

    fn inform(&mut self, job: &Job, member: MemberId, reach: &Reach) {
        if self.reach.unreachable != reach.unreachable {
            self.send(ToRank::Cut(reach.unreachable.iter().copied().collect()), None);
        }
        if self.reach.disruptions < reach.disruptions {
            self.send(ToRank::Disrupted, None);
        }
        self.reach.clone_from(reach);
        // A moved rank can know an epoch that has not reached this node yet.
        if self.version == job.version() || self.epoch > Some(job.epoch()) {
            return;
        }
        self.version = job.version();
        for message in job.catch_up(member, self.epoch) {
            self.epoch = Some(job.epoch());
            self.send(message, None);
        }
        let notice = job.notice(member);
        if self.notice.as_ref() != Some(&notice) {
            self.notice = Some(notice.clone());
            self.send(ToRank::Notice(notice), None);
        }
    }
}

impl Process {
    /// Resolves to the rank's answer. A rank that is between connections is asked when it is back.
    pub fn ask(&mut self, question: Question) -> oneshot::Receiver<Vec<u8>> {
        let (sender, receiver) = oneshot::channel();
        self.questions.retain(|(_, waiter)| !waiter.is_closed());
        if self.questions.iter().all(|(open, _)| *open != question)
            && !self.unasked.contains(&question)
        {
            self.unasked.push(question);
        }
        self.questions.push((question, sender));
        receiver
    }

    /// Questions and answers are lost with a connection.
    fn ask_again(&mut self) {
        for (question, waiter) in &self.questions {
            if !waiter.is_closed() && !self.unasked.contains(question) {
                self.unasked.push(*question);
            }
        }
    }

    fn hear(&mut self, message: ToAgent) {
        match message {
            ToAgent::Hello { state, .. } | ToAgent::State(state) => {
                self.retag(|tag| tag.state = Some(state))
            }
            ToAgent::Cores(demand) => self.demand = Some(demand),
            ToAgent::Spawn(request) => {
                self.spawns.retain(|known| known.serial != request.serial);
                self.spawns.push(request);
            }
            ToAgent::FenceWanted(_) => {}
            ToAgent::Key(_) | ToAgent::Parted => {
                unreachable!("it concerns the job, and no process")
            }
            ToAgent::Answer { question, answer } => {
                for (_, waiter) in self.questions.extract_if(.., |(open, _)| *open == question) {
                    let _ = waiter.send(answer.clone());
                }
            }
        }
    }
}

impl LocalJob {
    /// Tells each rank what is new to it.
    pub fn inform_ranks(&self, job: &Job) {
        let neighbours = self.node.switch.neighbours(self.id);
        let processes = self.processes.borrow().values().filter(|it| !it.has_ended()).count();
        let reach = self.node.mesh.reach().borrow().clone();
        for (copy, Process { link, spawns, unasked, .. }) in self.processes.borrow_mut().iter_mut()
        {
            let Some(link) = link.as_mut().filter(|link| !link.frozen) else { continue };
            link.introduce(&neighbours, processes);
            link.inform(job, copy.member, &reach);
            spawns.retain(|request| {
                let Some(outcome) = job.spawned(copy.member, request.serial).cloned() else {
                    return true;
                };
                link.send(ToRank::Spawned { serial: request.serial, outcome }, None);
                false
            });
            unasked.drain(..).for_each(|question| link.send(ToRank::Ask(question), None));
        }
    }

    /// Serves a rank's connection, from after its hello.
    pub async fn serve_rank(
        self: &Rc<Self>,
        (ticket, state): (Ticket, RankState),
        reader: MessageReader<ToAgent, OwnedReadHalf>,
        mut writer: OwnedWriteHalf,
    ) -> anyhow::Result<()> {
        let caller = writer.as_ref().peer_cred()?.pid();
        let refused = || format!("refused member {} of job {}", ticket.member, ticket.job);
        let mut turn_away = async |answer| Ok(writer.write_all(&codec::frame(&answer)).await?);
        self.replica().await;
        let copy = match self.until(|| self.identify(&ticket, caller)).await {
            Identity::Rank(copy) => copy,
            Identity::Taken => return turn_away(ToRank::Taken).await,
            Identity::Orphan => return turn_away(ToRank::Orphaned).await,
        };
        let holder = self.with_process(copy, |process| process.tag().holder).flatten();
        self.with_process(copy, |process| process.retag(|tag| tag.holder = caller));
        if holder.is_none() {
            self.watch_wrapped_rank(copy);
        }
        self.welcome(&self.replica().await, copy, state, writer).with_context(refused)?;
        self.converse(copy, reader).await;
        Ok(())
    }

    /// Answers [`ToAgent::FenceWanted`].
    pub async fn lend_fence(&self, mut writer: OwnedWriteHalf) -> io::Result<()> {
        match self.open_mounts_fence().await {
            Some(fence) => send_with(writer.as_ref(), &[0], fence).await.map(drop),
            None => writer.write_all(&[0]).await,
        }
    }

    /// Says who holds a ticket, unless it is too early to tell.
    fn identify(&self, ticket: &Ticket, caller: Option<i32>) -> Option<Identity> {
        let processes = self.processes.borrow();
        let holds = |(copy, process): &(&CopyId, &Process)| {
            copy.member == ticket.member && process.tag().secret == ticket.copy
        };
        let Some((&copy, process)) = processes.iter().find(holds) else {
            return processes.values().all(|process| !process.unknown).then_some(Identity::Orphan);
        };
        if process.finished {
            return Some(Identity::Orphan);
        }
        if process.tag().holder.is_some_and(|pid| Some(pid) != caller) {
            return Some(Identity::Taken);
        }
        // A rank closes one connection before it opens the next, but they can be seen in either order.
        process.link.is_none().then_some(Identity::Rank(copy))
    }

    fn welcome(
        &self,
        job: &Arc<Job>,
        copy: CopyId,
        state: RankState,
        mut writer: OwnedWriteHalf,
    ) -> anyhow::Result<()> {
        ensure!(!self.is_disowned(), "the job has left this node");
        let seats = || job.map().seats().iter().chain(job.joiners());
        let seat = job
            .seat(copy.member)
            .or_else(|| job.joiners().iter().find(|seat| seat.member == copy.member));
        let (seat, origin) = seat.zip(job.origin(copy.member)).context("it is not in the job")?;
        let program_number =
            job.program(seat.program).context("the job has no such program")?.number;
        let (slot, segment) = self.node.switch.attach(job, copy.member)?;
        let (outgoing, queue) = mpsc::unbounded_channel();
        let hang_up = CancellationToken::new();
        let until = hang_up.clone();
        self.spawn(async move {
            until.run_until_cancelled(write(&mut writer, queue)).await;
            rustix::net::shutdown(writer.as_ref(), rustix::net::Shutdown::Both)
        });
        let link = Link {
            outgoing,
            hang_up,
            epoch: state.epoch,
            version: 0,
            notice: None,
            neighbours: Vec::new(),
            reach: Reach::default(),
            frozen: false,
            allotment: None,
        };
        let welcome = Welcome {
            settings: job.spec().settings.clone(),
            slot,
            node_name: self.node.mesh.name().to_owned(),
            ranks_on_node: seats().filter(|other| other.node == seat.node).count() as u32,
            cores: self.node.cores,
            program_number,
            origin,
            timeline: job.timeline(),
        };
        link.send(ToRank::Welcome(welcome), Some(segment));
        if let Some(address) = self.node.switch.address() {
            link.send(ToRank::Address(address), None);
        }
        self.with_process(copy, |process| {
            process.retag(|tag| tag.state = Some(state));
            process.link = Some(link);
            process.ask_again();
        });
        Ok(())
    }

    async fn converse(
        self: &Rc<Self>,
        copy: CopyId,
        mut reader: MessageReader<ToAgent, OwnedReadHalf>,
    ) {
        while let Ok(message) = reader.expect().await {
            if lets_others_go_on(&message) && !self.changes_so_far().settled().await {
                continue;
            }
            match message {
                ToAgent::Key(request) => self.fetch_key(copy.member, request),
                ToAgent::Parted => self.tell_console(crate::console::ToConsole::Parted),
                ToAgent::Cores(_) => {
                    self.with_process(copy, |process| process.hear(message));
                    self.node.demand_changed.notify_one();
                }
                message => _ = self.with_process(copy, |process| process.hear(message)),
            }
        }
        if !self.is_disowned() {
            self.node.switch.detach(self.id, copy.member);
        }
        self.with_process(copy, |process| process.link = None);
    }
}

/// Whether other ranks go on because of it, and may then look at the files that this one has written.
fn lets_others_go_on(message: &ToAgent) -> bool {
    match message {
        ToAgent::Spawn(_) => true,
        ToAgent::State(state) => {
            matches!(state.stage, Stage::Waiting(_) | Stage::Finalizing | Stage::Drained)
        }
        _ => false,
    }
}

async fn write(
    writer: &mut OwnedWriteHalf,
    mut queue: mpsc::UnboundedReceiver<Outgoing>,
) -> io::Result<()> {
    while let Some((message, descriptor)) = queue.recv().await {
        let bytes = codec::frame(&message);
        let sent = match descriptor {
            Some(descriptor) => send_with(writer.as_ref(), &bytes, descriptor).await?,
            None => 0,
        };
        writer.write_all(&bytes[sent..]).await?;
    }
    Ok(())
}

/// Sends a descriptor with the first of `bytes`, and says how many went.
async fn send_with(stream: &UnixStream, bytes: &[u8], descriptor: OwnedFd) -> io::Result<usize> {
    let send = || {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut ancillary, descriptors) =
            (SendAncillaryBuffer::new(&mut space), [descriptor.as_fd()]);
        ancillary.push(SendAncillaryMessage::ScmRights(&descriptors));
        Ok(sendmsg(stream, &[IoSlice::new(bytes)], &mut ancillary, SendFlags::NOSIGNAL)?)
    };
    stream.async_io(Interest::WRITABLE, send).await
}
