//! Which mount has a lease on which file, and the recalls that others' calls wait for.
//!
//! A lease begins as a *candidate*. It is granted once every node that reaches the files directly has put it on
//! its watchlist and found none of its ranks using the file, and nobody else has touched the file meanwhile.
//! It ends only when its mount returns it, or has left the job: never by time.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use causeway_wire::NodeId;
use rustix::io::Errno;
use tokio::sync::{Notify, watch};

use crate::protocol::{Handle, LeaseKind};
use crate::watchlist::{Survey, Touch, Watchlist};

/// A call that was let through before there was a candidate has run by this time.
const CANDIDATE_TIME_MIN: Duration = Duration::from_millis(100);

/// After a clash a file gets no lease of that kind for this long, so that sharing it costs few recalls.
const QUIET_TIME: Duration = Duration::from_secs(10);

pub type SessionId = (NodeId, u64);

#[derive(Default)]
pub struct Leases {
    table: Mutex<Table>,
    /// Changes with the watchlist, and when a lease has been returned.
    pub changes: watch::Sender<()>,
}

#[derive(Default)]
struct Table {
    /// By inode alone, since home's hosts disagree on devices. Two files that share one just clash.
    files: HashMap<u64, Vec<Claim>>,
    inodes: HashMap<(SessionId, Handle), u64>,
    quiet: HashMap<(u64, LeaseKind), Instant>,
    mailboxes: HashMap<SessionId, Mailbox>,
    /// Counts the candidates so far.
    version: u64,
    hosts: BTreeSet<NodeId>,
    /// The version that each host has checked.
    checked: HashMap<NodeId, u64>,
    /// The sessions that can run no call until some lease is returned.
    stalled: HashSet<SessionId>,
}

#[derive(Default)]
struct Mailbox {
    recalled: HashSet<Handle>,
    bell: Arc<Notify>,
}

struct Claim {
    session: SessionId,
    handle: Handle,
    held: Option<LeaseKind>,
    sought: Option<Candidate>,
}

#[derive(Clone, Copy)]
struct Candidate {
    kind: LeaseKind,
    version: u64,
    since: Instant,
}

impl Claim {
    fn kind(&self) -> Option<LeaseKind> {
        self.held.max(self.sought.map(|candidate| candidate.kind))
    }
}

impl Table {
    /// Calls off the candidates and recalls the leases that stand in the way, and gives the holders.
    fn clash(&mut self, touch: Touch, by: Option<SessionId>) -> Vec<SessionId> {
        let mut holders = Vec::new();
        let others = self.files.get_mut(&touch.inode).into_iter().flatten();
        for claim in others.filter(|claim| Some(claim.session) != by) {
            if let Some(kind) = claim.kind().filter(|&kind| touch.clashes_with(kind)) {
                claim.sought = None;
                self.quiet.insert((touch.inode, kind), Instant::now());
            }
            if claim.held.is_some_and(|kind| touch.clashes_with(kind)) {
                let mailbox = self.mailboxes.entry(claim.session).or_default();
                if mailbox.recalled.insert(claim.handle) {
                    // A connection that has died unnoticed may be listening too.
                    mailbox.bell.notify_waiters();
                    mailbox.bell.notify_one();
                }
                holders.push(claim.session);
            }
        }
        holders
    }

    fn remove(&mut self, session: SessionId, handle: Handle) -> bool {
        let Some(inode) = self.inodes.remove(&(session, handle)) else { return false };
        self.mailboxes.entry(session).and_modify(|mailbox| _ = mailbox.recalled.remove(&handle));
        let claims = self.files.get_mut(&inode).expect("a claim is in both maps");
        claims.retain(|claim| (claim.session, claim.handle) != (session, handle));
        if claims.is_empty() {
            self.files.remove(&inode);
        }
        true
    }
}

impl Leases {
    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().unwrap()
    }

    pub fn is_empty(&self) -> bool {
        self.table().files.is_empty()
    }

    /// Grants a lease, or fails: with `EINPROGRESS` if the mount should ask again soon.
    pub fn seek(
        &self,
        session: SessionId,
        handle: Handle,
        inode: u64,
        kind: LeaseKind,
    ) -> Result<(), Errno> {
        let mut guard = self.table();
        let table = &mut *guard;
        table.quiet.retain(|_, since| since.elapsed() < QUIET_TIME);
        let claims = table.files.get(&inode).into_iter().flatten();
        let mut others = claims.filter(|claim| claim.session != session).filter_map(Claim::kind);
        if table.quiet.contains_key(&(inode, kind))
            || others.any(|other| other.max(kind) == LeaseKind::Exclusive)
        {
            return Err(Errno::BUSY);
        }
        let claims = table.files.entry(inode).or_default();
        if table.inodes.insert((session, handle), inode).is_none() {
            claims.push(Claim { session, handle, held: None, sought: None });
        }
        let is_own = |claim: &&mut Claim| (claim.session, claim.handle) == (session, handle);
        let claim = claims.iter_mut().find(is_own).ok_or(Errno::INVAL)?;
        if claim.held >= Some(kind) {
            return Ok(());
        }
        let Some(candidate) = claim.sought.filter(|candidate| candidate.kind == kind) else {
            table.version += 1;
            claim.sought = Some(Candidate { kind, version: table.version, since: Instant::now() });
            self.changes.send_replace(());
            return Err(Errno::INPROGRESS);
        };
        let has_checked = |host| table.checked.get(host) >= Some(&candidate.version);
        if candidate.since.elapsed() < CANDIDATE_TIME_MIN || !table.hosts.iter().all(has_checked) {
            return Err(Errno::INPROGRESS);
        }
        (claim.held, claim.sought) = (Some(kind), None);
        Ok(())
    }

    pub fn is_claimed(&self, session: SessionId, handle: Handle) -> bool {
        self.table().inodes.contains_key(&(session, handle))
    }

    pub fn release(&self, session: SessionId, handle: Handle) {
        if self.table().remove(session, handle) {
            self.changes.send_replace(());
        }
    }

    /// Recalls what stands in the way of these uses, and gives the sessions that have yet to return it.
    pub fn clash(&self, touches: &[Touch], by: Option<SessionId>) -> Vec<SessionId> {
        let mut table = self.table();
        touches.iter().flat_map(|&touch| table.clash(touch, by)).collect()
    }

    /// Marks a session as waiting for these, and says `false` if one of them waits too. That one's return is
    /// queued behind its own call, so the two might wait for ever.
    pub fn stall(&self, session: SessionId, holders: &[SessionId]) -> bool {
        let mut table = self.table();
        let is_safe = holders.iter().all(|holder| !table.stalled.contains(holder));
        table.stalled.extend(is_safe.then_some(session));
        is_safe
    }

    pub fn end_stall(&self, session: SessionId) {
        self.table().stalled.remove(&session);
    }

    pub fn recalled(&self, session: SessionId) -> Vec<Handle> {
        let table = self.table();
        table
            .mailboxes
            .get(&session)
            .into_iter()
            .flat_map(|mailbox| &mailbox.recalled)
            .copied()
            .collect()
    }

    /// Rings when one of the session's leases is recalled.
    pub fn bell(&self, session: SessionId) -> Arc<Notify> {
        self.table().mailboxes.entry(session).or_default().bell.clone()
    }

    pub fn watchlist(&self) -> Watchlist {
        let table = self.table();
        let strongest = |(&inode, claims): (&u64, &Vec<Claim>)| {
            Some((inode, claims.iter().filter_map(Claim::kind).max()?))
        };
        Watchlist {
            version: table.version,
            files: table.files.iter().filter_map(strongest).collect(),
        }
    }

    pub fn note_survey(&self, host: NodeId, survey: Survey) {
        let mut table = self.table();
        let version = match survey {
            Survey::Exempt => u64::MAX,
            Survey::Done { version, clashes } => {
                clashes.into_iter().for_each(|touch| drop(table.clash(touch, None)));
                version
            }
        };
        table.checked.insert(host, version);
    }

    pub fn set_hosts(&self, hosts: &BTreeSet<NodeId>) {
        let mut table = self.table();
        table.hosts.clone_from(hosts);
        table.checked.retain(|host, _| hosts.contains(host));
    }

    /// Ends the leases of sessions that can make no more calls.
    pub fn retain_sessions(&self, keep: impl Fn(SessionId) -> bool) {
        let mut table = self.table();
        let ended: Vec<_> =
            table.inodes.keys().copied().filter(|&(session, _)| !keep(session)).collect();
        for &(session, handle) in &ended {
            table.remove(session, handle);
        }
        table.mailboxes.retain(|&session, _| keep(session));
        if !ended.is_empty() {
            self.changes.send_replace(());
        }
    }
}

#[cfg(test)]
mod tests {
    use causeway_wire::DomainId;

    use super::*;

    const INODE: u64 = 7;
    const LOOK: Touch = Touch { inode: INODE, changes: false };
    const CHANGE: Touch = Touch { inode: INODE, changes: true };

    fn session(name: &str) -> SessionId {
        (NodeId::new(DomainId::HOME, name), 0)
    }

    fn seek_twice(leases: &Leases, name: &str, kind: LeaseKind) -> Result<(), Errno> {
        let _ = leases.seek(session(name), Handle(1), INODE, kind);
        std::thread::sleep(CANDIDATE_TIME_MIN);
        leases.seek(session(name), Handle(1), INODE, kind)
    }

    #[test]
    fn readers_share_a_file_until_somebody_changes_it() {
        let leases = Leases::default();
        assert_eq!(
            ["a", "b"].map(|name| seek_twice(&leases, name, LeaseKind::Shared)),
            [Ok(()); 2]
        );
        assert_eq!(seek_twice(&leases, "c", LeaseKind::Exclusive), Err(Errno::BUSY));
        assert_eq!(leases.clash(&[LOOK], None), []);
        assert_eq!(leases.clash(&[CHANGE], Some(session("a"))), [session("b")]);
        assert_eq!(leases.recalled(session("b")), [Handle(1)]);
        leases.release(session("b"), Handle(1));
        assert_eq!(leases.clash(&[CHANGE], Some(session("a"))), []);
        assert_eq!(seek_twice(&leases, "b", LeaseKind::Shared), Err(Errno::BUSY));
        assert_eq!(
            seek_twice(&leases, "a", LeaseKind::Exclusive),
            Ok(()),
            "its writer may have it"
        );
    }

    #[test]
    fn no_lease_is_granted_before_every_host_has_found_the_file_unused() {
        for (clashes, outcome) in [(vec![], Ok(())), (vec![LOOK], Err(Errno::BUSY))] {
            let (leases, host) = (Leases::default(), session("home").0);
            leases.set_hosts(&[host].into());
            assert_eq!(seek_twice(&leases, "a", LeaseKind::Exclusive), Err(Errno::INPROGRESS));
            leases.note_survey(host, Survey::Done { version: leases.watchlist().version, clashes });
            assert_eq!(seek_twice(&leases, "a", LeaseKind::Exclusive), outcome);
        }
    }
}
