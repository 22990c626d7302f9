//! The pids that a job's new ranks must not get: those of every rank that lives in the cluster.
//!
//! Agents tell the console their ranks' pids, and consoles pool theirs at the leading registrar.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use causeway_membership::Job;
use causeway_membership_driver::Client;
use causeway_wire::{JobId, MemberId};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, timeout};

/// A new leader knows a job's pids after this long at the latest.
const REPEAT_DELAY: Duration = Duration::from_secs(1);

/// How long a start waits for the leader's news. An election takes less; with no majority, it goes by what was last heard.
const LEADER_WAIT_MAX: Duration = Duration::from_secs(3);

pub struct Pids {
    client: Client,
    own: watch::Sender<Own>,
    others: Mutex<Others>,
}

#[derive(Default)]
struct Own {
    job: Option<JobId>,
    pids: BTreeMap<MemberId, u32>,
}

#[derive(Default)]
struct Others {
    asked_at: Option<Instant>,
    pids: Vec<u32>,
}

impl Pids {
    pub fn start(client: &Client) -> Arc<Self> {
        let (own, mut changes) = watch::channel(Own::default());
        let pids = Arc::new(Self { client: client.clone(), own, others: Mutex::default() });
        let publisher = pids.clone();
        tokio::spawn(async move {
            loop {
                let _ = timeout(REPEAT_DELAY, changes.changed()).await;
                publisher.exchange().await;
            }
        });
        pids
    }

    pub fn note(&self, member: MemberId, pid: u32) {
        self.own.send_if_modified(|own| own.pids.insert(member, pid) != Some(pid));
    }

    /// Forgets the members that have gone. A node may know of a joiner before `job` does.
    pub fn follow(&self, job: &Job) {
        self.own.send_modify(|own| {
            own.job = Some(job.id());
            // A joiner reports its pid before the commit gives it a seat.
            let is_joining = |member| job.joiners().iter().any(|seat| seat.member == member);
            own.pids.retain(|&member, _| {
                member >= job.next_member() || job.seat(member).is_some() || is_joining(member)
            });
        });
    }

    pub async fn taken(&self) -> BTreeSet<u32> {
        let wanted_at = Instant::now();
        // Hundreds of nodes ask at once, and share a few exchanges.
        let _ = timeout(LEADER_WAIT_MAX, async {
            let mut others = self.others.lock().await;
            if others.asked_at.is_none_or(|asked_at| asked_at < wanted_at) {
                let asked_at = Some(Instant::now());
                if let Some(pids) = self.exchange().await {
                    *others = Others { asked_at, pids };
                }
            }
        })
        .await;
        let mut taken = BTreeSet::from_iter(self.others.lock().await.pids.iter().copied());
        taken.extend(self.own.borrow().pids.values());
        taken
    }

    /// Gives the leader this job's pids, and returns the other jobs'.
    async fn exchange(&self) -> Option<Vec<u32>> {
        let (job, pids) = {
            let own = self.own.borrow();
            (own.job?, own.pids.values().copied().collect())
        };
        self.client.exchange_pids(job, pids).await.ok()
    }
}
