//! The signals and named objects that a rank shares with others, and namespaces of its own, which no image holds.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};

use causeway_membership::{CopyId, Job};
use causeway_mover::Survey;
use causeway_watch::ProcessStatus;
use causeway_wire::MemberId;
use causeway_wire::local::{Shared, TieAnswer};
use serde::{Deserialize, Serialize};

use super::ties::parent;
use super::{Process, Processes};

/// Ends the refusal of a rank that would share nothing if it were alone on its host.
pub const SMALL_HOSTS: &str = "--ranks-per-host 1 avoids that";

/// What one rank has begun to share. It ties the others as much as itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sharing {
    signalled: BTreeSet<MemberId>,
    /// These are shared with its whole host.
    has_system_v: bool,
    has_segments: bool,
}

impl Processes {
    /// Answers the rank whose ticket has this secret, and which waits to share something.
    pub async fn tie(&self, secret: u64, shared: Shared) -> TieAnswer {
        self.tie_asker(shared, |_, process| process.tag().secret == secret).await
    }

    /// The same for the keeper of a rank that is about to signal this process, or whose command is.
    pub async fn tie_by_signal(&self, sender: CopyId, pid: u32) -> TieAnswer {
        self.tie_asker(Shared::Signals(pid), |copy, _| copy == sender).await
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
        let Some((&asker, _)) = asker else { return TieAnswer::Alone };
        let original = |member| {
            let mut copies = table.iter().filter(|(copy, _)| copy.member == member);
            copies.next_back().map(|(_, process)| process)
        };
        let mut others = match shared {
            Shared::Signals(pid) => {
                let line = Vec::from_iter(ProcessStatus::ancestors(pid));
                let found = table.iter().filter(|(_, process)| process.is_native_among(&line));
                Vec::from_iter(found.map(|(copy, _)| copy.member))
            }
            Shared::SystemV | Shared::Segment => ranks_of_host(&job, asker.member).collect(),
        };
        others.retain(|&member| member != asker.member);
        let has_left = |&member: &MemberId| {
            let node = job.seat_or_joiners(member).map(|seat| seat.node);
            node != Some(self.scope.node.follower.node())
                || original(member).is_some_and(|process| process.tag().restored)
        };
        let is_stopped = |&member: &MemberId| {
            original(member).is_some_and(|process| process.tag().stopped_for.is_some())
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
            Shared::SystemV => tag.sharing.has_system_v = true,
            Shared::Segment => tag.sharing.has_segments = true,
        });
        answer
    }

    /// Adds to a rank's survey whom it must stay with, and why it cannot be copied at all.
    pub fn add_sharing(&self, job: &Job, copy: CopyId, survey: &mut Survey) {
        survey.obstacles.extend(self.entanglement(job, copy));
        let host = |member| job.seat(member).map(|seat| seat.host);
        let ties_it = |(other, process): (&CopyId, &Process)| {
            process.tag().sharing.has_segments && host(other.member) == host(copy.member)
        };
        if self.table().iter().any(ties_it) {
            let others = ranks_of_host(job, copy.member).filter(|&other| other != copy.member);
            survey.companions.extend(others.map(|other| other.0));
        }
    }

    /// Why a copy of this rank would not be what it is. This holds for moves and snapshots alike.
    pub fn entanglement(&self, job: &Job, copy: CopyId) -> Option<String> {
        let (table, host) = (self.table(), job.seat(copy.member)?.host);
        let signals = |member| {
            let rank = job.map().rank(member)?;
            Some(format!("it shares signals with rank {rank}; {SMALL_HOSTS}"))
        };
        let tie = |(other, process): (&CopyId, &Process)| {
            let Sharing { signalled, has_system_v, .. } = &process.tag().sharing;
            if *has_system_v && job.seat(other.member).is_some_and(|it| it.host == host) {
                Some(format!("its host's ranks use System V objects or queues; {SMALL_HOSTS}"))
            } else if *other == copy {
                signalled.iter().copied().find_map(signals)
            } else {
                signals(other.member).filter(|_| signalled.contains(&copy.member))
            }
        };
        let own = || own_namespace(self.rank_pid(copy)?);
        table.iter().find_map(tie).or_else(|| {
            own().map(|what| {
                format!("it has {what} of its own, as in a container, which a copy would lose")
            })
        })
    }
}

impl Process {
    /// Whether it began on this node, and is one of these processes.
    fn is_native_among(&self, pids: &[u32]) -> bool {
        let has_pid = self.pid.is_some_and(|pid| pids.contains(&pid));
        has_pid && !self.tag().restored && !self.has_ended()
    }
}

fn ranks_of_host(job: &Job, member: MemberId) -> impl Iterator<Item = MemberId> {
    let host = job.seat_or_joiners(member).map(|seat| seat.host);
    let seats = job.map().seats().iter().chain(job.joiners());
    seats.filter(move |seat| Some(seat.host) == host).map(|seat| seat.member)
}

/// What a process has that its parent, which is its keeper or restorer, did not give it.
fn own_namespace(pid: u32) -> Option<&'static str> {
    let pids = [pid, parent(pid)?];
    // Anybody may read this. Mounts have other numbers in each namespace, and other paths after a `chroot`.
    let first_mount = |pid| {
        let table = BufReader::new(File::open(format!("/proc/{pid}/mountinfo")).ok()?);
        Some(table.split(b'\n').next().and_then(Result::ok))
    };
    let differs = |name: &str| {
        let link = |pid| fs::read_link(format!("/proc/{pid}/ns/{name}"));
        matches!(pids.map(link), [Ok(own), Ok(given)] if own != given)
    };
    if matches!(pids.map(first_mount), [Some(own), Some(given)] if own != given) {
        return Some("mounts");
    }
    let others = [("user", "user ids"), ("net", "a network"), ("ipc", "System V keys")];
    others.into_iter().find(|(name, _)| differs(name)).map(|(_, what)| what)
}
