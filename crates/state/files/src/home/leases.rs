//! Which mount has a lease on which file, and the recalls that others' calls wait for.
//!
//! A lease begins as a *candidate*. It is granted once every node that reaches the files directly has put it on
//! its watchlist and found none of its ranks using the file, and nobody else has touched the file meanwhile.
//! The calls that were let through before there was a candidate must have run by then, however slow the disk.
//! It ends only when its mount returns it, or is gone: never by time.
//!
//! A process outside the job recalls nothing, and its change is found only by the holder's next look. So
//! before a process of the job sees any fresh change, an *audit* finds the leased files that have changed too.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::File;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use causeway_wire::NodeId;
use rustix::io::Errno;
use tokio::sync::{Notify, watch};

use super::calls;
use crate::protocol::{Handle, LeaseKind, Stat};
use crate::watchlist::{Survey, Touch, Watchlist};

/// Another's use has this long to call a candidate off, which costs less than a recall.
const CANDIDATE_TIME_MIN: Duration = Duration::from_millis(100);

/// After a clash a file gets no lease of that kind for this long, so that sharing it costs few recalls.
const QUIET_TIME: Duration = Duration::from_secs(10);

const AUDITED_MAX: usize = 64 << 10;

pub type SessionId = (NodeId, u64);

/// A call holds one from before it looks for leases in its way until it has run.
#[derive(Clone, Default)]
pub struct Pass(Arc<()>);

#[derive(Default)]
pub struct Leases {
    table: Mutex<Table>,
    audits: Mutex<Audits>,
    /// Changes with the watchlist, and when a lease has been returned.
    pub changes: watch::Sender<()>,
}

#[derive(Default)]
struct Audits {
    last_begun: Option<Instant>,
    /// The inodes and times of the changes that one has followed.
    followed: HashSet<(u64, Duration)>,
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
    /// For the calls since the last candidate.
    pass: Pass,
    /// Those from before, each with the version of the first candidate that its calls have not met.
    older_passes: Vec<(u64, Weak<()>)>,
    hosts: BTreeSet<NodeId>,
    /// The version that each host has checked.
    checked: HashMap<NodeId, u64>,
    /// The sessions that can run no call until some lease is returned.
    stalled: HashSet<SessionId>,
    /// The files that a rank has used directly while they had a lease or a candidate, since the job last
    /// changed. That rank may have left home in the change.
    used_directly: HashSet<u64>,
    /// The shared leases whose files have changed with no recall.
    outdated: HashSet<(SessionId, Handle)>,
    refuses_exclusive_files: bool,
}

#[derive(Default)]
struct Mailbox {
    recalled: HashSet<Handle>,
    bell: Arc<Notify>,
}

impl Mailbox {
    fn recall(&mut self, handle: Handle) {
        if self.recalled.insert(handle) {
            // A connection that has died unnoticed may be listening too.
            self.bell.notify_waiters();
            self.bell.notify_one();
        }
    }
}

struct Claim {
    session: SessionId,
    handle: Handle,
    held: Option<LeaseKind>,
    sought: Option<Candidate>,
    /// For a shared lease, the file as it was when that was granted.
    version: Option<(Arc<File>, Stat)>,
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
            // With no session, it is a rank that reaches the file directly.
            let ends = |kind: &LeaseKind| by.is_none() || touch.clashes_with(*kind);
            if let Some(kind) = claim.kind().filter(ends) {
                claim.sought = None;
                self.quiet.insert((touch.inode, kind), Instant::now());
                self.used_directly
                    .extend((by.is_none() && kind == LeaseKind::Shared).then_some(touch.inode));
            }
            if let Some(kind) = claim.held.filter(ends) {
                self.mailboxes.entry(claim.session).or_default().recall(claim.handle);
                holders.extend(touch.clashes_with(kind).then_some(claim.session));
            }
        }
        let outdated = self.outdated.iter().filter(|_| touch.fresh_since.is_some());
        holders
            .extend(outdated.map(|&(session, _)| session).filter(|&session| Some(session) != by));
        holders
    }

    fn remove(&mut self, session: SessionId, handle: Handle) -> bool {
        let Some(inode) = self.inodes.remove(&(session, handle)) else { return false };
        self.outdated.remove(&(session, handle));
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

    pub fn pass(&self) -> Pass {
        self.table().pass.clone()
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
        table.older_passes.retain(|(_, pass)| pass.strong_count() > 0);
        let claims = table.files.get(&inode).into_iter().flatten();
        let mut others = claims.filter(|claim| claim.session != session).filter_map(Claim::kind);
        if table.quiet.contains_key(&(inode, kind))
            || kind == LeaseKind::Shared && table.used_directly.contains(&inode)
            || others.any(|other| other.max(kind) == LeaseKind::Exclusive)
        {
            return Err(Errno::BUSY);
        }
        let claims = table.files.entry(inode).or_default();
        if table.inodes.insert((session, handle), inode).is_none() {
            claims.push(Claim { session, handle, held: None, sought: None, version: None });
        }
        let is_own = |claim: &&mut Claim| (claim.session, claim.handle) == (session, handle);
        let claim = claims.iter_mut().find(is_own).ok_or(Errno::INVAL)?;
        if claim.held >= Some(kind) {
            return Ok(());
        }
        let Some(candidate) = claim.sought.filter(|candidate| candidate.kind == kind) else {
            table.version += 1;
            let Pass(older) = std::mem::take(&mut table.pass);
            table.older_passes.push((table.version, Arc::downgrade(&older)));
            claim.sought = Some(Candidate { kind, version: table.version, since: Instant::now() });
            self.changes.send_replace(());
            return Err(Errno::INPROGRESS);
        };
        let has_checked = |host| table.checked.get(host) >= Some(&candidate.version);
        let has_older_calls = table.older_passes.iter().any(|it| it.0 <= candidate.version);
        if candidate.since.elapsed() < CANDIDATE_TIME_MIN
            || has_older_calls
            || !table.hosts.iter().all(has_checked)
        {
            return Err(Errno::INPROGRESS);
        }
        (claim.held, claim.sought) = (Some(kind), None);
        Ok(())
    }

    /// For a shared lease that has just been granted.
    pub fn note_version(&self, session: SessionId, handle: Handle, file: Arc<File>, stat: Stat) {
        let mut table = self.table();
        let mut claims = table.files.get_mut(&stat.inode).into_iter().flatten();
        if let Some(claim) = claims.find(|claim| (claim.session, claim.handle) == (session, handle))
        {
            claim.version.get_or_insert((file, stat));
        }
    }

    /// Recalls the shared leases whose files have changed, if any of these uses is of a fresh change.
    /// Such a use then clashes with them.
    pub fn audit(&self, touches: &[Touch]) {
        let asked = Instant::now();
        for change in touches.iter().filter_map(|touch| Some((touch.inode, touch.fresh_since?))) {
            let mut audits = self.audits.lock().unwrap();
            if audits.followed.len() >= AUDITED_MAX {
                audits.followed.clear();
            }
            if audits.followed.insert(change) && audits.last_begun < Some(asked) {
                audits.last_begun = Some(Instant::now());
                self.recall_outdated();
            }
        }
    }

    fn recall_outdated(&self) {
        let versioned =
            |claim: &Claim| Some(((claim.session, claim.handle), claim.version.clone()?));
        let leased: Vec<_> = self.table().files.values().flatten().filter_map(versioned).collect();
        let mut versions = HashMap::new();
        for (lease @ (session, handle), (file, then)) in leased {
            let look = || calls::stat(&file).map(|stat| stat.version()).ok();
            if *versions.entry(then.number()).or_insert_with(look) != Some(then.version()) {
                let mut table = self.table();
                if table.inodes.contains_key(&lease) {
                    table.outdated.insert(lease);
                    table.mailboxes.entry(session).or_default().recall(handle);
                }
            }
        }
    }

    pub fn refuses_exclusive_files(&self) -> bool {
        self.table().refuses_exclusive_files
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

    pub fn set_hosts(&self, hosts: &BTreeSet<NodeId>, refuses_exclusive_files: bool) {
        let mut table = self.table();
        table.refuses_exclusive_files = refuses_exclusive_files;
        table.hosts.clone_from(hosts);
        table.used_directly.clear();
        table.checked.retain(|host, _| hosts.contains(host));
    }

    /// Ends the leases of a session that can make no more calls.
    pub fn end_session(&self, gone: SessionId) {
        let mut table = self.table();
        let ended: Vec<_> =
            table.inodes.keys().copied().filter(|&(session, _)| session == gone).collect();
        for &(session, handle) in &ended {
            table.remove(session, handle);
        }
        table.mailboxes.remove(&gone);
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
    const LOOK: Touch = Touch { inode: INODE, changes: false, fresh_since: None };
    const CHANGE: Touch = Touch { inode: INODE, changes: true, fresh_since: None };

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
        assert_eq!(leases.clash(&[LOOK], Some(session("c"))), []);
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
    fn a_direct_look_ends_a_shared_lease_until_the_job_changes_and_does_not_wait() {
        let leases = Leases::default();
        assert_eq!(seek_twice(&leases, "a", LeaseKind::Shared), Ok(()));
        assert_eq!(
            (leases.clash(&[LOOK], None), leases.recalled(session("a"))),
            (vec![], vec![Handle(1)])
        );
        leases.release(session("a"), Handle(1));
        leases.table().quiet.clear();
        assert_eq!(seek_twice(&leases, "a", LeaseKind::Shared), Err(Errno::BUSY));
        leases.set_hosts(&BTreeSet::new(), false);
        assert_eq!(seek_twice(&leases, "a", LeaseKind::Shared), Ok(()));
    }

    #[test]
    fn a_look_at_a_fresh_change_waits_for_the_leases_on_files_that_changed_unnoticed() {
        let (leases, file) = (Leases::default(), Arc::new(tempfile::tempfile().unwrap()));
        let stat = Stat { inode: INODE, ..calls::stat(&file).unwrap() };
        assert_eq!(seek_twice(&leases, "a", LeaseKind::Shared), Ok(()));
        leases.note_version(session("a"), Handle(1), file.clone(), stat);
        file.set_len(1).unwrap();
        let holders = |changed| {
            let look = [Touch::of_look(INODE + 1, changed)];
            leases.audit(&look);
            leases.clash(&look, Some(session("b")))
        };
        assert_eq!((holders(Duration::ZERO), holders(stat.changed)), (vec![], vec![session("a")]));
    }

    #[test]
    fn a_lease_waits_for_the_calls_from_before_its_candidate_and_no_others() {
        let leases = Leases::default();
        let earlier = leases.pass();
        for name in ["a", "b"] {
            assert_eq!(seek_twice(&leases, name, LeaseKind::Shared), Err(Errno::INPROGRESS));
        }
        let _later = leases.pass();
        drop(earlier);
        assert_eq!(seek_twice(&leases, "a", LeaseKind::Shared), Ok(()));
    }

    #[test]
    fn no_lease_is_granted_before_every_host_has_found_the_file_unused() {
        for (clashes, outcome) in [(vec![], Ok(())), (vec![LOOK], Err(Errno::BUSY))] {
            let (leases, host) = (Leases::default(), session("home").0);
            leases.set_hosts(&[host].into(), false);
            assert_eq!(seek_twice(&leases, "a", LeaseKind::Exclusive), Err(Errno::INPROGRESS));
            leases.note_survey(host, Survey::Done { version: leases.watchlist().version, clashes });
            assert_eq!(seek_twice(&leases, "a", LeaseKind::Exclusive), outcome);
        }
    }
}
