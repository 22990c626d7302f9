//! The mounts that home serves. When one is gone, its open files, locks and leases end together.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use causeway_wire::{NodeId, Timeline};

use super::Server;
use super::leases::SessionId;
use super::session::Session;

/// Nothing tells of a new lock.
const EVICTION_PERIOD: Duration = Duration::from_secs(1);

/// Frees the locks of a mount's copies that have lost their moves, for as long as it is polled.
pub(super) async fn watch_evictions(session: Arc<Mutex<Session>>) -> io::Result<()> {
    loop {
        tokio::time::sleep(EVICTION_PERIOD).await;
        if session.try_lock().is_ok_and(|session| session.has_moving_locks()) {
            let session = session.clone();
            tokio::task::spawn_blocking(move || session.lock().unwrap().drop_evicted_locks())
                .await?;
        }
    }
}

impl Server {
    /// A node has one mount at a time, so a new one has outlived the others.
    pub(super) fn session(&self, id: SessionId, timeline: Timeline) -> Arc<Mutex<Session>> {
        let mut sessions = self.sessions.lock().unwrap();
        if let Some(known) = sessions.get(&id) {
            return known.clone();
        }
        let session = Arc::new(Mutex::new(Session::named(id)));
        sessions.insert(id, session.clone());
        self.home.rooms.set_mounts(sessions.len());
        drop(sessions);
        if self.home.undo.is_open(timeline) {
            self.end_sessions(|other| other.0 == id.0 && other != id);
        }
        session
    }

    pub(super) fn sessions_of(&self, node: NodeId) -> Vec<SessionId> {
        self.sessions.lock().unwrap().keys().copied().filter(|id| id.0 == node).collect()
    }

    /// Closes the files of the nodes that have left the job. If the job `outlives_nodes`, the writes of a lost
    /// one are not made again, and so no message may go ahead of them.
    pub fn follow_hosts(&self, hosts: &BTreeSet<NodeId>, outlives_nodes: bool) {
        self.home.leases.set_hosts(hosts, outlives_nodes);
        self.home.appends.end_turns(|node| !hosts.contains(&node));
        self.end_sessions(|(node, _)| !hosts.contains(&node));
    }

    pub(super) fn end_sessions(&self, is_gone: impl Fn(SessionId) -> bool) {
        let gone: Vec<_> = self.sessions.lock().unwrap().extract_if(|&id, _| is_gone(id)).collect();
        if gone.is_empty() {
            return;
        }
        gone.iter().for_each(|(_, session)| self.home.undo.retire(session.clone()));
        // A connection may linger, and a call of it may still be running.
        let home = self.home.clone();
        causeway_process::thread::spawn(move || {
            for (id, session) in gone {
                session.lock().unwrap().end();
                home.leases.end_session(id);
            }
        });
    }
}
