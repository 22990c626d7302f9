//! Which mount has a lease on which file, and the recalls that others' calls wait for.
//!
//! A lease begins as a *candidate*. It is granted once every node that reaches the files directly has put it on
//! its watchlist and found none of its ranks using the file, and nobody else has touched the file meanwhile.
//! The calls that were let through before there was a candidate must have run by then, however slow the disk.
//! It ends only when its mount returns it, or is gone: never by time.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use causeway_wire::NodeId;
use rustix::io::Errno;
use tokio::sync::{Notify, watch};

use crate::protocol::Handle;
use crate::watchlist::{Survey, Touch, Watchlist};

/// Another's use has this long to call a candidate off, which costs less than a recall.
const CANDIDATE_TIME_MIN: Duration = Duration::from_millis(100);

/// After a clash a file gets no lease for this long, so that sharing it costs few recalls.
const QUIET_TIME: Duration = Duration::from_secs(10);

pub type SessionId = (NodeId, u64);

/// A call holds one from before it looks for leases in its way until it has run.
#[derive(Clone, Default)]
pub struct Pass(Arc<()>);

#[derive(Default)]
pub struct Leases {
    table: Mutex<Table>,
    /// Changes with the watchlist, and when a lease has been returned.
    pub changes: watch::Sender<()>,
}

#[derive(Default)]
struct Table {
    /// By inode alone, since home's hosts disagree on devices. Two files that share one just clash.
    files: HashMap<u64, Vec<Lease>>,
    inodes: HashMap<(SessionId, Handle), u64>,
    quiet: HashMap<u64, Instant>,
    mailboxes: HashMap<SessionId, Mailbox>,
    /// Counts the candidates so far.
    version: u64,
    /// For the calls since the last candidate.
    pass: Pass,
    /// The passes from before the last candidate, each with the version of the first candidate that its calls have
    /// not met.
    older_passes: Vec<(u64, Weak<()>)>,
    hosts: BTreeSet<NodeId>,
    /// The version that each host has checked.
    checked: HashMap<NodeId, u64>,
    /// The sessions that can run no call until some lease is returned.
    stalled: HashSet<SessionId>,
    refuses_all: bool,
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

/// A lease that is held, sought, or both.
struct Lease {
    session: SessionId,
    handle: Handle,
    is_held: bool,
    sought: Option<Candidate>,
}

#[derive(Clone, Copy)]
struct Candidate {
    version: u64,
    since: Instant,
}

impl Table {
    /// Calls off the candidates and recalls the leases that stand in the way, and gives the holders.
    fn clash(&mut self, Touch(inode): Touch, by: Option<SessionId>) -> Vec<SessionId> {
        let mut holders = Vec::new();
        let others = self.files.get_mut(&inode).into_iter().flatten();
        for lease in others.filter(|lease| Some(lease.session) != by) {
            if lease.sought.take().is_some() || lease.is_held {
                self.quiet.insert(inode, Instant::now());
            }
            if lease.is_held {
                self.mailboxes.entry(lease.session).or_default().recall(lease.handle);
                holders.push(lease.session);
            }
        }
        holders
    }

    fn remove(&mut self, session: SessionId, handle: Handle) -> bool {
        let Some(inode) = self.inodes.remove(&(session, handle)) else { return false };
        self.mailboxes.entry(session).and_modify(|mailbox| _ = mailbox.recalled.remove(&handle));
        let leases = self.files.get_mut(&inode).expect("a lease is in both maps");
        leases.retain(|lease| (lease.session, lease.handle) != (session, handle));
        if leases.is_empty() {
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
    pub fn seek(&self, session: SessionId, handle: Handle, inode: u64) -> Result<(), Errno> {
        let mut guard = self.table();
        let table = &mut *guard;
        table.quiet.retain(|_, since| since.elapsed() < QUIET_TIME);
        table.older_passes.retain(|(_, pass)| pass.strong_count() > 0);
        let is_rival =
            |lease: &Lease| lease.session != session && (lease.is_held || lease.sought.is_some());
        let has_rival = table.files.get(&inode).is_some_and(|leases| leases.iter().any(is_rival));
        if table.refuses_all || table.quiet.contains_key(&inode) || has_rival {
            return Err(Errno::BUSY);
        }
        let leases = table.files.entry(inode).or_default();
        if table.inodes.insert((session, handle), inode).is_none() {
            leases.push(Lease { session, handle, is_held: false, sought: None });
        }
        let is_own = |lease: &&mut Lease| (lease.session, lease.handle) == (session, handle);
        let lease = leases.iter_mut().find(is_own).ok_or(Errno::INVAL)?;
        if lease.is_held {
            return Ok(());
        }
        let Some(candidate) = lease.sought else {
            table.version += 1;
            let Pass(older) = std::mem::take(&mut table.pass);
            table.older_passes.push((table.version, Arc::downgrade(&older)));
            lease.sought = Some(Candidate { version: table.version, since: Instant::now() });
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
        (lease.is_held, lease.sought) = (true, None);
        Ok(())
    }

    pub fn is_held_or_sought(&self, session: SessionId, handle: Handle) -> bool {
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
        let is_live = |lease: &Lease| lease.is_held || lease.sought.is_some();
        let live = table.files.iter().filter(|(_, leases)| leases.iter().any(is_live));
        Watchlist { version: table.version, files: live.map(|(&inode, _)| inode).collect() }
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

    pub fn set_hosts(&self, hosts: &BTreeSet<NodeId>, refuses_all: bool) {
        let mut table = self.table();
        table.refuses_all = refuses_all;
        table.hosts.clone_from(hosts);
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

    fn session(name: &str) -> SessionId {
        (NodeId::new(DomainId::HOME, name), 0)
    }

    fn seek_twice(leases: &Leases, name: &str) -> Result<(), Errno> {
        let _ = leases.seek(session(name), Handle(1), INODE);
        std::thread::sleep(CANDIDATE_TIME_MIN);
        leases.seek(session(name), Handle(1), INODE)
    }

    #[test]
    fn anothers_use_recalls_a_lease_and_keeps_the_file_from_the_next() {
        let leases = Leases::default();
        assert_eq!(["a", "b"].map(|name| seek_twice(&leases, name)), [Ok(()), Err(Errno::BUSY)]);
        assert_eq!(leases.clash(&[Touch(INODE)], Some(session("a"))), []);
        assert_eq!(leases.clash(&[Touch(INODE)], Some(session("b"))), [session("a")]);
        assert_eq!(leases.recalled(session("a")), [Handle(1)]);
        leases.release(session("a"), Handle(1));
        assert_eq!(leases.clash(&[Touch(INODE)], None), []);
        assert_eq!(seek_twice(&leases, "a"), Err(Errno::BUSY));
    }

    #[test]
    fn a_lease_waits_for_the_calls_from_before_its_candidate_and_no_others() {
        let leases = Leases::default();
        let earlier = leases.pass();
        assert_eq!(seek_twice(&leases, "a"), Err(Errno::INPROGRESS));
        let _later = leases.pass();
        drop(earlier);
        assert_eq!(seek_twice(&leases, "a"), Ok(()));
    }

    #[test]
    fn no_lease_is_granted_before_every_host_has_found_the_file_unused() {
        for (clashes, outcome) in [(vec![], Ok(())), (vec![Touch(INODE)], Err(Errno::BUSY))] {
            let (leases, host) = (Leases::default(), session("home").0);
            leases.set_hosts(&[host].into(), false);
            assert_eq!(seek_twice(&leases, "a"), Err(Errno::INPROGRESS));
            leases.note_survey(host, Survey::Done { version: leases.watchlist().version, clashes });
            assert_eq!(seek_twice(&leases, "a"), outcome);
        }
    }
}
