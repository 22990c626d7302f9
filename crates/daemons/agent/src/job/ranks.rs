//! The agent's end of its conversation with each rank.

pub mod keys;

use std::ffi::OsStr;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::{Context, ensure};
use causeway_membership::{CopyId, Job};
use causeway_mesh::MessageReader;
use causeway_watch::ProcessStatus;
use causeway_wire::codec;
use causeway_wire::local::{RankState, Stage, Ticket, ToAgent, ToRank, Welcome};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::job::mount::Mount;
use crate::job::processes::{Outgoing, Process, Processes, RankConnection};
use crate::job::scope::Scope;
use crate::job::terminal::Terminal;

/// Who has called with a ticket.
enum Identity {
    Rank(CopyId),
    /// Another process has used the ticket first.
    Taken,
    /// No keeper here has a running process with the ticket.
    Orphan,
}

/// Serves the connections of ranks.
pub struct Ranks {
    scope: Rc<Scope>,
    processes: Rc<Processes>,
    mount: Rc<Mount>,
    terminal: Rc<Terminal>,
}

impl Ranks {
    pub fn new(
        scope: &Rc<Scope>,
        processes: &Rc<Processes>,
        mount: &Rc<Mount>,
        terminal: &Rc<Terminal>,
    ) -> Rc<Self> {
        Rc::new(Self {
            scope: scope.clone(),
            processes: processes.clone(),
            mount: mount.clone(),
            terminal: terminal.clone(),
        })
    }

    /// Tells each rank what is new to it.
    pub fn inform(&self, job: &Job) {
        let neighbours = self.scope.node.switch.neighbours(self.scope.id);
        let processes = self.processes.table().values().filter(|it| !it.has_ended()).count();
        let reach = self.scope.node.mesh.reach().borrow().clone();
        for (copy, Process { link, spawns, unasked, .. }) in self.processes.table_mut().iter_mut() {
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
    pub async fn serve(
        self: &Rc<Self>,
        (ticket, state): (Ticket, RankState),
        reader: MessageReader<ToAgent, OwnedReadHalf>,
        mut writer: OwnedWriteHalf,
    ) -> anyhow::Result<()> {
        let caller = writer.as_ref().peer_cred()?.pid();
        let refused = || format!("refused member {} of job {}", ticket.member, ticket.job);
        let mut turn_away = async |answer| Ok(writer.write_all(&codec::frame(&answer)).await?);
        self.scope.replica().await;
        let copy = match self.scope.until(|| self.identify(&ticket, caller)).await {
            Identity::Rank(copy) => copy,
            Identity::Taken => return turn_away(ToRank::Taken).await,
            Identity::Orphan => return turn_away(ToRank::Orphaned).await,
        };
        let holder = self.processes.with(copy, |process| process.tag().holder).flatten();
        let rank_pid =
            caller.and_then(|pid| ProcessStatus::read(pid as u32).ok()?.inner_id("NStgid"));
        self.processes
            .with(copy, |it| it.retag(|tag| (tag.holder, tag.rank_pid) = (caller, rank_pid)));
        if holder.is_none() {
            self.processes.watch_wrapped_rank(copy);
        }
        let is_restored = self.processes.with(copy, |it| it.tag().restored) == Some(true);
        if let Some(pid) = caller.filter(|_| is_restored)
            && let Err(error) = self.provide_library(pid)
        {
            tracing::warn!(
                "cannot provide the MPI library for the commands of member {}: {error}",
                copy.member
            );
        }
        self.welcome(&self.scope.replica().await, copy, state, writer).with_context(refused)?;
        self.converse(copy, reader).await;
        Ok(())
    }

    /// A rank that an earlier release has started names that release's library to its commands.
    fn provide_library(&self, pid: i32) -> io::Result<()> {
        let variables = std::fs::read(format!("/proc/{pid}/environ"))?;
        let preloads =
            variables.split(|&byte| byte == 0).find_map(|it| it.strip_prefix(b"LD_PRELOAD="));
        let preloads = OsStr::from_bytes(preloads.unwrap_or_default());
        causeway_embedded_library::stand_in(&self.scope.node.library_directory, preloads)
    }

    /// Answers [`ToAgent::FenceWanted`].
    pub async fn lend_fence(&self, mut writer: OwnedWriteHalf) -> io::Result<()> {
        match self.mount.open_mounts_fence().await {
            Some(fence) => send_with(writer.as_ref(), &[0], fence).await.map(drop),
            None => writer.write_all(&[0]).await,
        }
    }

    /// Says who holds a ticket, unless it is too early to tell.
    fn identify(&self, ticket: &Ticket, caller: Option<i32>) -> Option<Identity> {
        let processes = self.processes.table();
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
        ensure!(!self.scope.is_disowned(), "the job has left this node");
        let seats = || job.map().seats().iter().chain(job.joiners());
        let seat = job
            .seat(copy.member)
            .or_else(|| job.joiners().iter().find(|seat| seat.member == copy.member));
        let (seat, origin) = seat.zip(job.origin(copy.member)).context("it is not in the job")?;
        let program_number =
            job.program(seat.program).context("the job has no such program")?.number;
        let (slot, segment) = self.scope.node.switch.attach(job, copy.member)?;
        let (outgoing, queue) = mpsc::unbounded_channel();
        let hang_up = CancellationToken::new();
        let until = hang_up.clone();
        self.scope.spawn(async move {
            until.run_until_cancelled(write(&mut writer, queue)).await;
            rustix::net::shutdown(writer.as_ref(), rustix::net::Shutdown::Both)
        });
        let link = RankConnection::new(outgoing, hang_up, state.epoch);
        let welcome = Welcome {
            settings: job.spec().settings.clone(),
            slot,
            node_name: self.scope.node.mesh.name().to_owned(),
            ranks_on_node: seats().filter(|other| other.node == seat.node).count() as u32,
            cores: self.scope.node.cores,
            program_number,
            origin,
            timeline: job.timeline(),
        };
        link.send(ToRank::Welcome(welcome), Some(segment));
        if let Some(address) = self.scope.node.switch.address() {
            link.send(ToRank::Address(address), None);
        }
        self.processes.with(copy, |process| {
            process.note_state(state);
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
            if lets_others_go_on(&message) {
                self.processes.await_mark().await;
                if !self.mount.changes_so_far().settled().await {
                    continue;
                }
            }
            match message {
                ToAgent::Key(request) => self.fetch_key(copy.member, request),
                ToAgent::Parted => self.terminal.tell(crate::console::ToConsole::Parted),
                ToAgent::Cores(_) => {
                    self.processes.with(copy, |process| process.hear(message));
                    self.scope.node.demand_changed.notify_one();
                }
                message => _ = self.processes.with(copy, |process| process.hear(message)),
            }
        }
        if !self.scope.is_disowned() {
            self.scope.node.switch.detach(self.scope.id, copy.member);
        }
        self.processes.with(copy, |process| process.link = None);
    }
}

/// Whether other ranks go on because of it, and may then look at the files that this one has written.
fn lets_others_go_on(message: &ToAgent) -> bool {
    match message {
        ToAgent::Spawn(_) => true,
        ToAgent::State(state) => matches!(state.stage, Stage::Waiting(_)) || state.stage.may_exit(),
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
