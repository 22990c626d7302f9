//! Once a host's ranks here have ended or left, sends what they have left in its instances to its first node.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use causeway_access::{Claims, TemporaryName};
use causeway_membership::{CopyId, Job};
use causeway_temporary::{Instances, Journal, Leftovers, Origin, Piece, Receipts, Refusal, Sender};
use causeway_wire::{DomainId, Host, NodeId, Seat};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

use super::Temporary;
use crate::console::ToTable;
use crate::job::setup::Setting;
use crate::services::temporary::Question;

/// A job that has failed waits this long for each answer, cuts aside, since its console may be gone.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(30);
const LOOK_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Deliveries {
    hosts: RefCell<BTreeMap<Host, Delivery>>,
    /// Whether the user has heard of the files in directories that were made for the job.
    has_told_of_stand_ins: Cell<bool>,
}

#[derive(Default)]
struct Delivery {
    instances: Instances,
    /// Those that have ended here so far.
    ended: Vec<CopyId>,
    is_due: bool,
    is_busy: bool,
    /// Whether the instances hold nothing that their first node lacks.
    is_confirmed: bool,
}

impl Deliveries {
    pub fn confirmed_hosts(&self) -> Vec<u32> {
        let is_whole = |it: &Delivery| it.is_confirmed && !it.is_due && !it.is_busy;
        self.hosts.borrow().iter().filter(|it| is_whole(it.1)).map(|it| it.0.first.0).collect()
    }
}

fn seats(job: &Job) -> impl Iterator<Item = &Seat> {
    job.map().seats().iter().chain(job.leavers().map(|leaver| &leaver.seat))
}

/// The members whose last place is another node, in order.
pub fn members_elsewhere(job: &Job, node: NodeId) -> Vec<u32> {
    let mut all = Vec::from_iter(seats(job).filter(|it| it.node != node).map(|it| it.member.0));
    all.sort_unstable();
    all
}

impl Temporary {
    /// Says whether any is under way.
    pub fn deliver(self: &Rc<Self>, job: &Arc<Job>) -> bool {
        let (mut deliveries, mut running) = (self.deliveries.hosts.borrow_mut(), Vec::new());
        for (&copy, process) in self.processes.table().iter() {
            let Some(seat) = job.seat(copy.member) else { continue };
            let delivery = deliveries.entry(seat.host).or_default();
            if delivery.instances.is_empty() {
                delivery.instances = process.tag().instances.clone();
            }
            if !process.finished {
                running.push(seat.host);
                delivery.is_due = true;
            } else if !delivery.ended.contains(&copy) {
                delivery.ended.push(copy);
                delivery.is_due = true;
            }
        }
        let has_stand_ins = self.setup.known_setting().is_some_and(|it| it.has_stand_ins);
        for (&host, delivery) in deliveries.iter_mut() {
            let is_ready = delivery.is_due && !delivery.is_busy && !running.contains(&host);
            if is_ready
                && job.rollback().is_none()
                && (has_stand_ins || !delivery.instances.is_empty())
            {
                (delivery.is_due, delivery.is_busy) = (false, true);
                let (this, job, instances) =
                    (self.clone(), job.clone(), delivery.instances.clone());
                self.scope.spawn(async move {
                    let is_confirmed = this.settle(&job, host, &instances).await;
                    let mut deliveries = this.deliveries.hosts.borrow_mut();
                    let delivery = deliveries.entry(host).or_default();
                    (delivery.is_busy, delivery.is_confirmed) = (false, is_confirmed);
                    this.scope.touch();
                });
            }
        }
        let is_busy = deliveries.values().any(|delivery| delivery.is_busy);
        self.settle_undone(job, is_busy) || is_busy
    }

    /// Says whether all has got to the first node, and otherwise tells the user where it is.
    async fn settle(self: &Rc<Self>, job: &Job, host: Host, instances: &Instances) -> bool {
        let node = self.scope.node.follower.node();
        let [here, first] = [node, host.node].map(|node| job.node_name(node));
        let has_ended_here = seats(job).any(|seat| (seat.host, seat.node) == (host, node));
        // Only on their first node have ranks run unwatched, so from any other they have taken all their files along.
        if !has_ended_here && (host.node != node || instances.is_empty()) {
            return false;
        }
        let sent = async {
            let setting = self.await_console(host.node, self.setup.setting()).await?;
            let setting = setting.map_err(|error| Refusal::Failed(format!("{error:#}")))?;
            if instances.is_empty() {
                self.tell_of_stand_ins(setting, here).await?;
                return Ok(Vec::new());
            }
            self.send_files(job, setting, (host, instances)).await
        };
        // Small hosts may each leave a file of one name. Files whose node has gone would have gone with it.
        let is_loss = |refusal: &Refusal| match refusal {
            Refusal::Taken => !host.is_small,
            Refusal::Homeless => false,
            Refusal::Failed(_) | Refusal::Unremoved => true,
        };
        let whose = format!(
            "of member {}'s host could not be put on {first}, where it began,",
            host.first.0
        );
        let (text, refusal) = match sent.await {
            Ok(kept) => {
                let count = kept.len();
                let Some((example, refusal)) = kept.into_iter().max_by_key(|it| is_loss(&it.1))
                else {
                    return true;
                };
                (
                    format!(
                        "{count} temporary file(s) {whose} and are kept on {here}, such as {example:?}"
                    ),
                    refusal,
                )
            }
            Err(refusal) => (
                format!("the temporary files {whose} and are kept on {here} in .causeway-job-*"),
                refusal,
            ),
        };
        // The files of a job that is cut short are no results. Those of a cloud's node would have been switched off with it.
        let are_results = !self.scope.replica().await.is_doomed();
        let is_loss = are_results && is_loss(&refusal);
        let has_lost_home =
            host.node.domain() == DomainId::HOME && matches!(refusal, Refusal::Homeless);
        if (is_loss || are_results && has_lost_home)
            && let Some(setting) = self.setup.known_setting()
        {
            let places = self.journal(setting, instances).layout.instance_places();
            places.into_iter().for_each(|place| self.scope.node.undelivered.add(place));
        }
        self.say_kept(format!("{text}: {refusal}"), is_loss).await;
        false
    }

    /// Has `run` say where files are kept.
    pub(super) async fn say_kept(&self, text: String, is_loss: bool) {
        tracing::warn!("{text}");
        let (node, news) = (self.scope.node.follower.node(), ToTable::Kept { text, is_loss });
        let _ = self.await_console(node, self.ask_table::<()>(&news)).await;
    }

    /// For ranks that began here, in directories that a job script would not find.
    async fn tell_of_stand_ins(&self, setting: &Setting, here: &str) -> Result<(), Refusal> {
        let (journal, here) = (self.journal(setting, &Instances::default()), here.to_owned());
        let describe = move || {
            let text = |(root, place)| {
                format!("{here} has no {root:?}, so what its ranks have left there is in {place:?}")
            };
            Vec::from_iter(journal.filled_stand_ins().into_iter().map(text)).join("; ")
        };
        let text = blocking(describe).await?;
        if !text.is_empty() && !self.deliveries.has_told_of_stand_ins.replace(true) {
            self.say_kept(text, false).await;
        }
        Ok(())
    }

    /// Gives the places of the files that are kept here instead.
    async fn send_files(
        self: &Rc<Self>,
        job: &Job,
        setting: &Setting,
        (host, instances): (Host, &Instances),
    ) -> Result<Vec<(PathBuf, Refusal)>, Refusal> {
        let journal = Arc::new(self.journal(setting, instances));
        let origin = Origin::load(&self.origin_file(instances))
            .or_else(|| journal.visitor_notes().visitor());
        let leftovers = self.leftovers(job, host, &journal, origin.as_ref()).await?;
        let sender = Sender {
            host: host.first.0,
            timeline: job.timeline().0,
            is_small: host.is_small,
            began: origin.as_ref().and_then(|origin| origin.began),
            scratch: setting.scratch.clone(),
        };
        let (batches, mut waiting) = mpsc::channel(1);
        let exchange = move |pieces| {
            let (answer, answered) = oneshot::channel();
            let _ = batches.blocking_send((pieces, answer));
            answered
                .blocking_recv()
                .unwrap_or_else(|_| Err(Refusal::Failed("the job has ended".into())))
        };
        let send = blocking(move || {
            let (refused, set_aside) = journal.delivery().deliver(&leftovers, exchange);
            let (unremoved, kept): (Vec<_>, Vec<_>) =
                refused.into_iter().partition(|it| it.1 == Refusal::Unremoved);
            let kept =
                kept.into_iter().map(|(path, refusal)| (journal.layout.reach(&path), refusal));
            (kept.collect(), unremoved, set_aside)
        });
        let carry = async {
            while let Some((pieces, answer)) = waiting.recv().await {
                let _ = answer.send(
                    self.hand_over(setting, (host.node, origin.as_ref()), &sender, pieces).await,
                );
            }
        };
        let (kept, unremoved, set_aside) = tokio::join!(send, carry).0?;
        // The instance has nothing of those that is worth keeping.
        if let Some((example, refusal)) = unremoved.first() {
            let text = format!(
                "{} temporary file(s) that member {}'s host has removed are still on {}, where it began, such as {example:?}: {refusal}",
                unremoved.len(),
                host.first.0,
                job.node_name(host.node)
            );
            self.say_kept(text, !self.scope.replica().await.is_doomed()).await;
        }
        if let Some(text) = set_aside.notice(job.node_name(host.node)) {
            self.say_kept(text, false).await;
        }
        Ok(kept)
    }

    /// Without the names that a rank has written elsewhere.
    async fn leftovers(
        &self,
        job: &Job,
        host: Host,
        journal: &Arc<Journal>,
        origin: Option<&Origin>,
    ) -> Result<Leftovers, Refusal> {
        let (node, log, walker) =
            (self.scope.node.follower.node(), self.claim_log(), journal.clone());
        let elsewhere = members_elsewhere(job, node);
        let ended = seats(job).filter(|seat| (seat.host, seat.node) == (host, node));
        let ended = Vec::from_iter(ended.map(|seat| seat.member.0));
        let list = move || -> Result<_, Refusal> {
            let mut all =
                walker.delivery().leftovers(|member| elsewhere.binary_search(&member).is_ok())?;
            if !ended.is_empty() {
                let (claimants, mut claims) = (log.claimants(), Claims::default());
                for &member in &ended {
                    claims.extend(walker.visitor_notes().brought(member));
                    if let Some(&latest) = claimants.iter().filter(|it| it.member == member).max() {
                        claims.extend(log.read(latest)?);
                    }
                }
                walker.delivery().add_changes(&mut all, claims);
            }
            Ok(all)
        };
        let mut all = blocking(list).await??;
        if let Some(origin) = origin {
            // The first node's MPI library may have been put in the instance.
            all.retain(|path, _| !origin.leads_to_lasting(path));
        }
        if let Some(origin) = origin.filter(|_| !all.is_empty()) {
            let names = all.keys().filter_map(|path| journal.layout.name_here(origin, path));
            let question = ToTable::Outdated(names.collect());
            let outdated: Vec<TemporaryName> =
                self.await_console(node, self.ask_table(&question)).await?;
            outdated.iter().for_each(|name| _ = all.remove(name.path()));
        }
        Ok(all)
    }

    async fn hand_over(
        self: &Rc<Self>,
        setting: &Setting,
        (first, origin): (NodeId, Option<&Origin>),
        sender: &Sender,
        pieces: Vec<Piece>,
    ) -> Result<Receipts, Refusal> {
        if first == self.scope.node.follower.node() {
            let (journal, sender) = (self.journal(setting, &Instances::default()), sender.clone());
            return blocking(move || journal.delivery().receive(&sender, pieces)).await?;
        }
        let origin =
            origin.ok_or_else(|| Refusal::Failed("the ticket for that node is lost".into()))?;
        let question = Question::Deliver(origin.ticket.clone(), sender.clone(), pieces);
        let answer =
            self.patiently(origin.node, self.ask_while_there(origin.node, question)).await?;
        answer.unwrap_or(Err(Refusal::Homeless))
    }

    /// As [`Self::patiently`], but not for a console that the log has given up.
    async fn await_console<T>(
        &self,
        node: NodeId,
        work: impl Future<Output = T>,
    ) -> Result<T, Refusal> {
        tokio::select! {
            biased;
            outcome = self.patiently(node, work) => outcome,
            _ = self.scope.replica_when(Job::has_lost_console) => {
                Err(Refusal::Failed("the job has lost its console".into()))
            }
        }
    }

    /// Waits for what needs home and this node.
    async fn patiently<T>(
        &self,
        node: NodeId,
        work: impl Future<Output = T>,
    ) -> Result<T, Refusal> {
        let (mut work, mut since) = (pin!(work), Instant::now());
        while since.elapsed() < ANSWER_TIME_MAX {
            if let Ok(outcome) = timeout(LOOK_PERIOD, &mut work).await {
                return Ok(outcome);
            }
            let is_cut_off = |it| self.scope.node.mesh.reach().borrow().unreachable.contains(&it);
            let is_doomed = self.scope.known_replica().is_none_or(|job| job.is_doomed());
            if !is_doomed || is_cut_off(DomainId::HOME) || is_cut_off(node.domain()) {
                since = Instant::now();
            }
        }
        Err(Refusal::Failed("that node or the job's console does not answer".into()))
    }
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Refusal> {
    Ok(spawn_blocking(work).await.map_err(std::io::Error::from)?)
}
