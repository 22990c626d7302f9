//! What a rank shares with others by their pids or by names.

use std::collections::BTreeSet;
use std::os::fd::AsFd;

use anyhow::Context;
use causeway_membership::{CopyId, Job};
use causeway_mover::{Survey, SystemV, SystemVUse, children};
use causeway_watch::{ProcessStatus, SignalCall};
use causeway_wire::local::{Shared, TieAnswer};
use causeway_wire::{MemberId, Rank, codec};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::net::unix::OwnedWriteHalf;

use super::{Process, Processes};

/// Ends the refusal of a rank that would share nothing if it were alone on its host.
pub const SMALL_HOSTS: &str = "--ranks-per-host 1 avoids that";

pub(super) fn shares_memory(rank: Rank) -> String {
    format!("it shares memory with rank {rank}, so they move only together; {SMALL_HOSTS}")
}

/// What one rank has begun to share. It ties the others as much as itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sharing {
    signalled: BTreeSet<MemberId>,
    /// Those whose memory it has used, or for which it has had a pidfd. That works only within one pid namespace.
    reached: BTreeSet<MemberId>,
    /// These are shared with its whole host.
    has_system_v: bool,
    /// Or mappings on NFS.
    has_segments: bool,
    has_queues: bool,
    /// The kinds and ids of the System V objects that it has made on its first node.
    made: Vec<(u8, i32)>,
}

impl Sharing {
    /// For one that the rank had made before it was watched.
    pub(super) fn note_mapping_on_nfs(&mut self) {
        self.has_segments = true;
    }

    /// For a rank that has been killed on its first node. Its copy has them now, or a rollback has undone them.
    pub fn remove_made_objects(&self) {
        for &(kind, id) in &self.made {
            SystemV::from_number(kind).inspect(|kind| kind.remove(id));
        }
    }

    fn note_made(&mut self, kind: u8, id: i32) {
        self.made.retain(|&(kind, id)| SystemV::from_number(kind).is_some_and(|it| it.exists(id)));
        self.made.push((kind, id));
    }
}

impl Processes {
    /// Whether this System V object goes when a rank's first copy does.
    pub fn have_made(&self, kind: u8, id: i32) -> bool {
        self.table().values().any(|it| it.tag().sharing.made.contains(&(kind, id)))
    }

    /// Answers the rank whose ticket has this secret, and which waits to share something.
    pub async fn tie(&self, secret: u64, shared: Shared) -> TieAnswer {
        self.tie_asker(shared, |_, process| process.tag().secret == secret).await
    }

    /// The same for the keeper of a rank that is about to signal a process or map a file, or whose command is.
    pub async fn tie_by_signal(&self, sender: CopyId, shared: Shared) -> TieAnswer {
        self.tie_asker(shared, |copy, _| copy == sender).await
    }

    /// Sends a moved rank's signal to its neighbour, and answers its keeper.
    pub async fn forward_signal(
        &self,
        sender: CopyId,
        call: SignalCall,
        mut keeper: OwnedWriteHalf,
    ) -> anyhow::Result<()> {
        let Some(inside) = self.signalled_namespace(sender, call.receiver()) else {
            return Ok(keeper.write_all(&codec::frame(&(libc::ESRCH as u8))).await?);
        };
        let send = move || super::stand_in::send(&call, inside, keeper.as_ref().as_fd());
        tokio::task::spawn_blocking(send).await?.context("cannot forward a signal")
    }

    /// A process in the pid namespace of the rank that a moved `sender` is tied to, and means by this pid.
    fn signalled_namespace(&self, sender: CopyId, pid: u32) -> Option<u32> {
        let table = self.table();
        let signalled = &table.get(&sender)?.tag().sharing.signalled;
        let tied = table.iter().filter(|(copy, _)| signalled.contains(&copy.member));
        find_restored(tied, pid).map(|(_, inside)| inside)
    }

    async fn tie_asker(
        &self,
        shared: Shared,
        is_asker: impl Fn(CopyId, &Process) -> bool,
    ) -> TieAnswer {
        let job = self.scope.replica().await;
        let mut table = self.table_mut();
        if table.values().any(|process| process.unknown) {
            return TieAnswer::Undecided;
        }
        let asker = table.iter().find(|&(&copy, process)| is_asker(copy, process));
        let Some((&asker, process)) = asker else { return TieAnswer::Alone };
        let (is_restored, stopped_for) = (process.tag().restored, process.tag().stopped_for);
        if let Shared::Made(kind, id) = shared {
            let process = table.get_mut(&asker).expect("it has just been found");
            process.retag(|tag| tag.sharing.note_made(kind, id));
        }
        let is_signal = matches!(shared, Shared::Signals(_));
        let is_mapping = shared == Shared::MappingOnNfs;
        let original = |member| {
            let mut copies = table.iter().filter(|(copy, _)| copy.member == member);
            copies.next_back().map(|(_, process)| process)
        };
        let mut others = match shared {
            Shared::Signals(pid) if is_restored => {
                let host = BTreeSet::from_iter(ranks_of_host(&job, asker.member));
                let is_neighbour = |member| member != asker.member && host.contains(&member);
                let neighbours = table.iter().filter(|(copy, _)| is_neighbour(copy.member));
                Vec::from_iter(find_restored(neighbours, pid).map(|(member, _)| member))
            }
            Shared::Signals(pid) | Shared::Process(pid) => {
                let line = Vec::from_iter(ProcessStatus::ancestors(pid));
                let found = table.iter().filter(|(_, process)| process.is_native_among(&line));
                Vec::from_iter(found.map(|(copy, _)| copy.member))
            }
            Shared::Made(..) => Vec::new(),
            Shared::SystemV | Shared::Segment | Shared::Queues | Shared::MappingOnNfs => {
                ranks_of_host(&job, asker.member).collect()
            }
        };
        others.retain(|&member| member != asker.member);
        let has_left = |&member: &MemberId| {
            let node = job.seat_or_joiners(member).map(|seat| seat.node);
            node != Some(self.scope.node.follower.node())
                || !is_mapping
                    && original(member)
                        .is_some_and(|it| it.tag().restored != (is_signal && is_restored))
        };
        // Ranks that stop together note their signals and mappings only once all stand still. If they are not
        // together, an image is refused.
        let is_apart = |attempt| !(is_signal || is_mapping) || stopped_for != Some(attempt);
        let is_stopped = |&member: &MemberId| {
            original(member).is_some_and(|it| it.tag().stopped_for.is_some_and(is_apart))
        };
        let answer = match () {
            () if others.is_empty() => return TieAnswer::Alone,
            () if others.iter().any(is_stopped) => TieAnswer::Undecided,
            () if others.iter().any(has_left) => return TieAnswer::Parted,
            () => TieAnswer::Tied,
        };
        // Also while the rank waits, since the copy may still be refused.
        table.get_mut(&asker).expect("it has just been found").retag(|tag| match shared {
            Shared::Signals(_) => tag.sharing.signalled.extend(others),
            Shared::Process(_) => tag.sharing.reached.extend(others),
            Shared::SystemV => tag.sharing.has_system_v = true,
            Shared::Queues => tag.sharing.has_queues = true,
            Shared::Made(..) => unreachable!("it concerns no other rank"),
            Shared::Segment | Shared::MappingOnNfs => tag.sharing.has_segments = true,
        });
        answer
    }

    /// Adds to a rank's survey whom it must stay with, and why it cannot be copied at all.
    pub fn add_sharing(&self, job: &Job, copy: CopyId, survey: &mut Survey) {
        survey.allow_ports(|port| job.spec().allowances.may_miss(port));
        survey.obstacles.extend(self.entanglement(job, copy));
        let signal_partners = self.partners(copy, |sharing| &sharing.signalled);
        survey.needs.same_ids |= !signal_partners.is_empty();
        survey.companions.extend(signal_partners.iter().map(|member| member.0));
        let host_has = |what| self.host_has(job, copy, what);
        if host_has(|sharing| sharing.has_system_v) {
            (survey.needs.same_ids, survey.needs.system_v) = (true, SystemVUse::Hosts);
        }
        if host_has(|sharing| sharing.has_segments || sharing.has_system_v) {
            let others = ranks_of_host(job, copy.member).filter(|&other| other != copy.member);
            survey.companions.extend(others.map(|other| other.0));
        }
    }

    fn host_has(&self, job: &Job, copy: CopyId, what: fn(&Sharing) -> bool) -> bool {
        let host = |member| job.seat(member).map(|seat| seat.host);
        let table = self.table();
        table
            .iter()
            .any(|(other, it)| what(&it.tag().sharing) && host(other.member) == host(copy.member))
    }

    /// The obstacle, if a rank's host shares memory, and `is_parted` holds for one of its ranks on this node.
    pub fn broken_memory(
        &self,
        job: &Job,
        copy: CopyId,
        is_parted: impl Fn(MemberId) -> bool,
    ) -> Option<String> {
        self.host_has(job, copy, |sharing| sharing.has_segments).then_some(())?;
        let is_here =
            |member| job.seat(member).is_some_and(|it| it.node == self.scope.node.follower.node());
        let mut staying =
            ranks_of_host(job, copy.member).filter(|&it| is_here(it) && is_parted(it));
        staying.find_map(|member| job.map().rank(member)).map(shares_memory)
    }

    /// The ranks that are among those which a copy has `named`, or that have it among theirs.
    fn partners(&self, copy: CopyId, named: fn(&Sharing) -> &BTreeSet<MemberId>) -> Vec<MemberId> {
        let mut partners = Vec::new();
        for (&other, process) in self.table().iter() {
            match named(&process.tag().sharing) {
                own if other == copy => partners.extend(own),
                theirs => partners.extend(theirs.contains(&copy.member).then_some(other.member)),
            }
        }
        partners
    }

    /// The obstacle, if a rank has signalled one of those for which `is_parted` holds, or had a signal from it.
    pub fn broken_signals(
        &self,
        job: &Job,
        copy: CopyId,
        is_parted: impl Fn(MemberId) -> bool,
    ) -> Option<String> {
        let partners = self.partners(copy, |sharing| &sharing.signalled).into_iter();
        let rank = partners.filter(|&it| is_parted(it)).find_map(|it| job.map().rank(it))?;
        Some(format!(
            "it shares signals with rank {rank}, so they move only together; {SMALL_HOSTS}"
        ))
    }

    /// Why a copy of this rank would not be what it is. This holds for moves and snapshots alike.
    pub fn entanglement(&self, job: &Job, copy: CopyId) -> Option<String> {
        let (table, host) = (self.table(), job.seat(copy.member)?.host);
        let reached = self.partners(copy, |sharing| &sharing.reached);
        if let Some(rank) = reached.into_iter().find_map(|member| job.map().rank(member)) {
            return Some(format!(
                "it and rank {rank} reach each other by process_vm_readv, process_vm_writev or a pidfd; {SMALL_HOSTS}"
            ));
        }
        let tie = |(other, process): (&CopyId, &Process)| {
            let is_neighbour = job.seat(other.member).is_some_and(|it| it.host == host);
            (process.tag().sharing.has_queues && is_neighbour)
                .then(|| format!("its host's ranks use message queues; {SMALL_HOSTS}"))
        };
        table.iter().find_map(tie).or_else(|| super::credentials::obstacle(self.rank_pid(copy)?))
    }
}

impl Process {
    /// Whether it began on this node, and is one of these processes.
    fn is_native_among(&self, pids: &[u32]) -> bool {
        let has_pid = self.pid.is_some_and(|pid| pids.contains(&pid));
        has_pid && !self.tag().restored && !self.has_ended()
    }
}

/// The restored copy in whose pid namespace something has this pid, and a process of that namespace. Threads and
/// commands that began after a move may have got the same number, so a first process comes before them.
fn find_restored<'a>(
    copies: impl Iterator<Item = (&'a CopyId, &'a Process)>,
    pid: u32,
) -> Option<(MemberId, u32)> {
    let candidates = copies.filter(|(_, it)| it.tag().restored).filter_map(|(copy, process)| {
        let inside = *children(process.pid?).first()?;
        let status = ProcessStatus::as_seen_by(process.pid?, pid).ok()?;
        let is_stand_in = status.inner_id("NSpgid") == Some(0);
        let is_rank = process.tag().rank_pid == Some(pid) || process.tag().own_pid == Some(pid);
        let precedence = (is_rank, status.number("Tgid") == Some(pid));
        (!is_stand_in).then_some((precedence, copy.member, inside))
    });
    candidates.max().map(|(_, member, inside)| (member, inside))
}

pub(super) fn ranks_of_host(job: &Job, member: MemberId) -> impl Iterator<Item = MemberId> {
    let host = job.seat_or_joiners(member).map(|seat| seat.host);
    let seats = job.map().seats().iter().chain(job.joiners());
    seats.filter(move |seat| Some(seat.host) == host).map(|seat| seat.member)
}
