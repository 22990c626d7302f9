//! Starts and stops machines for one job's standing offer, with the operator's commands and credentials.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use causeway_controller::{Machine, Supply};
use causeway_membership::{DomainView, Offer, OfferEvent, OfferView};
use causeway_membership_driver::{Client, NoLeader};
use causeway_wire::{DomainId, JobId, NodeId};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;

use crate::reach::CloudWritable;
use crate::{Fleet, Fleets, NodeList, Starts, stop};

const POLL_PERIOD: Duration = Duration::from_secs(1);

/// With no registrar for this long, the cluster is taken to be gone.
const LEADERLESS_TIME_MAX: Duration = Duration::from_secs(3600);

/// A short cut, or the gathering of a small job, passes in this time.
const STUCK_TIME_USUAL: Duration = Duration::from_secs(10);

/// Begins each note about machines that should have been stopped.
pub const NOT_STOPPED: &str = "NOT STOPPED, AND MAY STILL COST MONEY";

/// A start or stop that has ended. Of a start, only the machines that did not come are given.
enum Ended {
    Start(DomainId, NodeList),
    Stop(DomainId, NodeList),
}

pub struct Supplier<'a> {
    client: &'a Client,
    fleets: &'a Fleets,
    job: JobId,
    /// Until then it only stops machines.
    has_taken_over: bool,
}

impl<'a> Supplier<'a> {
    /// Takes over from any other supplier of the job, unless that one has machines in a domain for which this has
    /// no commands. There is none if the job has never had an offer.
    pub async fn take_over(
        client: &'a Client,
        fleets: &'a Fleets,
        job: JobId,
    ) -> anyhow::Result<Option<Self>> {
        let Some(view) = client.offer(job, None).await? else { return Ok(None) };
        let has_taken_over = !view.is_supplier_connected || fleets.cover(&view.offer);
        let this = Self { client, fleets, job, has_taken_over };
        if has_taken_over {
            this.log(Some(OfferEvent::Supply(client.mesh().id()))).await?;
        }
        Ok(Some(this))
    }

    /// Lasts until the offer has ended and its machines are stopped, or another supplier takes over.
    pub async fn serve(&self) -> anyhow::Result<()> {
        let (own, mut has_taken_over) = (self.client.mesh().id(), self.has_taken_over);
        let supplies = self.fleets.switchable().map(|Fleet { domain, .. }| {
            let wait = self.fleets.of(*domain).map(|pool| pool.wait).max().unwrap_or_default();
            (*domain, Supply::new(*domain, wait))
        });
        let (mut supplies, clock) = (BTreeMap::from_iter(supplies), Instant::now());
        let (mut switchings, mut answered) = (FuturesUnordered::new(), clock);
        let (mut stuck, mut adopted) = (None, None);
        loop {
            let look = async {
                sleep(POLL_PERIOD).await;
                anyhow::Ok((self.client.domains(&[]).await?, self.log(None).await?))
            };
            let seen = tokio::select! {
                seen = look => seen,
                Some(ended) = switchings.next() => {
                    let (Ended::Start(domain, nodes) | Ended::Stop(domain, nodes)) = &ended;
                    let supply = supplies.get_mut(domain).expect("each fleet has one");
                    match ended {
                        Ended::Start(..) => supply.start_failed(nodes.ids(), clock.elapsed()),
                        Ended::Stop(..) => supply.stop_ended(nodes.ids(), clock.elapsed()),
                    }
                    continue;
                }
            };
            let (domains, view) = match seen {
                Err(error)
                    if error.is::<NoLeader>() && answered.elapsed() < LEADERLESS_TIME_MAX =>
                {
                    continue;
                }
                seen => seen?,
            };
            answered = Instant::now();
            let is_in_charge = view.offer.supplier == Some(own);
            has_taken_over |= is_in_charge;
            if has_taken_over && !is_in_charge || !self.fleets.have_work_for(&view.offer) {
                while switchings.next().await.is_some() {}
                return Ok(());
            } else if !has_taken_over && self.fleets.cover(&view.offer) {
                self.log(Some(OfferEvent::Supply(own))).await.ok();
            }
            // The offer may take nodes that were running. During a `shrink --no-stop`, it must not take them back.
            let holding = Some((view.epoch, view.offer.spares.clone()));
            if is_in_charge
                && view.is_calm
                && holding != adopted
                && adopt(self.client, self.fleets, self.job).await.is_ok()
            {
                adopted = holding;
            }
            match self.unstoppable(&domains, &view) {
                Some(text) if stuck.get_or_insert(answered).elapsed() >= STUCK_TIME_USUAL => {
                    if view.offer.notes.iter().all(|(_, told)| !text.starts_with(told)) {
                        self.note(text).await;
                    }
                }
                Some(_) => {}
                None => stuck = None,
            }
            for domain in domains.iter().filter(|domain| Supply::can_judge(domain, &view)) {
                let Some(supply) = supplies.get_mut(&domain.id) else { continue };
                // Only a supplier that can stop a machine, or the one in charge, may strike it off.
                let pools = self.fleets.switchable().filter(|pool| pool.domain == domain.id);
                let pools = Vec::from_iter(pools.filter(|it| is_in_charge || it.stop.is_some()));
                let machines = pools.iter().flat_map(|pool| self.machines(pool, domain, &view));
                let orders = supply.poll(&view, &machines.collect(), clock.elapsed());
                for (pool, nodes) in by_pool(&pools, &orders.stop) {
                    switchings.push(self.stop(pool, nodes).boxed_local());
                }
                let rent = OfferEvent::Rent(own, orders.start.clone());
                if is_in_charge
                    && !orders.start.is_empty()
                    && let Ok(after) = self.log(Some(rent)).await
                {
                    for (pool, nodes) in by_pool(&pools, &(&orders.start & &after.offer.rented)) {
                        switchings.push(self.start(pool, nodes).boxed_local());
                    }
                }
            }
        }
    }

    async fn log(&self, event: Option<OfferEvent>) -> anyhow::Result<OfferView> {
        let view = self.client.offer(self.job, event).await?;
        view.ok_or_else(|| anyhow::anyhow!("the registrars have forgotten the job's offer"))
    }

    async fn note(&self, text: String) {
        self.log(Some(OfferEvent::Note(text))).await.ok();
    }

    /// The warning about machines whose offer has ended, and which must run on all the same.
    fn unstoppable(&self, domains: &[DomainView], view: &OfferView) -> Option<String> {
        let mut ended = domains.iter().filter(|domain| !view.offer.terms.contains_key(&domain.id));
        ended.find_map(|domain| {
            let cause = match domain.lists_all_nodes {
                true => "a job is kept on them; `resume` or `cancel` it",
                false => "their domain is cut off; they are stopped when it is back",
            };
            let is_stuck =
                |at: &crate::names::Machine| !domain.lists_all_nodes || !at.keeps.is_empty();
            let pools = self.fleets.of(domain.id);
            let nodes = NodeList::new(pools.flat_map(|it| it.select(domains, is_stuck).to_vec()));
            let nodes = nodes.only(|node| view.offer.rented.contains(&node));
            (!nodes.is_empty())
                .then(|| format!("{NOT_STOPPED}: {}, since {cause}", nodes.describe()))
        })
    }

    fn machines(
        &self,
        fleet: &Fleet,
        domain: &DomainView,
        view: &OfferView,
    ) -> BTreeMap<NodeId, Machine> {
        let listed = NodeList::new(fleet.names.clone());
        let order = BTreeMap::from_iter(listed.names().into_iter().zip(0..));
        let describe = |(id, machine): (NodeId, crate::names::Machine)| {
            let machine = Machine::of(id, &Vec::from_iter(machine.names.ids()), domain, view);
            (
                id,
                Machine {
                    pool: fleet.tier,
                    order: order[&*fleet.names[&id]],
                    is_on_offer: machine.is_on_offer && fleet.start.is_some(),
                    ..machine
                },
            )
        };
        fleet.machines(std::slice::from_ref(domain)).into_iter().map(describe).collect()
    }

    async fn start(&self, fleet: &Fleet, nodes: NodeList) -> Ended {
        let (client, mut starts) = (self.client, Starts::default());
        let starting = async {
            let reach = CloudWritable::of_jobs(client).await?;
            fleet.start.iter().chain(&fleet.stop).try_for_each(|program| reach.admit(program))?;
            let reserved = starts.reserve(client, &nodes).await?;
            anyhow::ensure!(reserved.len() == nodes.len(), "another command is stopping some");
            self.note(format!(
                "starting {}, since the job lacks nodes or spares",
                nodes.describe()
            ))
            .await;
            starts.start(client, fleet, &reach, &nodes, fleet.wait).await
        };
        let (missing, trouble) = match starting.await {
            Ok(missing) => {
                (missing, "the start command failed, or they did not come in time".into())
            }
            Err(error) => (nodes, format!("{error:#}")),
        };
        starts.finish(client, self.fleets, &NodeList::default()).await;
        if !missing.is_empty() {
            self.note(format!("cannot start {}: {trouble}", missing.describe())).await;
        }
        Ended::Start(fleet.domain, missing)
    }

    /// With no stop command, the machines are only struck off.
    async fn stop(&self, fleet: &Fleet, nodes: NodeList) -> Ended {
        let stopped = stop(self.client, self.fleets, &nodes).await;
        if !stopped.stopped_nodes.is_empty() {
            let names = stopped.stopped_nodes.describe();
            self.note(format!("stopped {names}, which the job has lost or does not need")).await;
        }
        if !stopped.unstopped_nodes.is_empty() {
            let names = stopped.unstopped_nodes.describe();
            self.note(format!("{NOT_STOPPED}: {names}")).await;
        }
        if fleet.stop.is_none() {
            let names = nodes.describe();
            self.note(format!("free to switch off, which no `stop` command does: {names}")).await;
        }
        let returned = if fleet.stop.is_some() { &stopped.stopped_nodes } else { &nodes };
        self.log(Some(OfferEvent::Return(returned.ids().collect()))).await.ok();
        Ended::Stop(fleet.domain, nodes)
    }
}

/// A burst's end stops only rentals. So once it has an end, the machines with the job's ranks and spares become
/// rentals, whoever has started them.
pub async fn adopt(client: &Client, fleets: &Fleets, job: JobId) -> anyhow::Result<()> {
    let offer = client.offer(job, None).await?.map(|view| view.offer);
    let Some(offer) = offer.filter(|it| it.burst.is_under_way() && it.burst.bounds.has_end())
    else {
        return Ok(());
    };
    let mut used = offer.spares.clone();
    used.extend(client.job_by_id(job).await?.map().seats().iter().map(|seat| seat.node));
    let domains = client.domains(&[]).await?;
    let pools = fleets.iter().filter(|it| it.stop.is_some() && it.domain != DomainId::HOME);
    let machines = pools.flat_map(|pool| pool.machines(&domains));
    let own = machines.filter(|(_, at)| at.names.ids().any(|id| used.contains(&id)));
    let new = &BTreeSet::from_iter(own.map(|(id, _)| id)) - &offer.rented;
    if !new.is_empty() {
        client.offer(job, Some(OfferEvent::RentAhead(new))).await?;
    }
    Ok(())
}

/// The offers of all jobs that run or have machines left.
pub async fn offers(client: &Client) -> anyhow::Result<Vec<(JobId, OfferView)>> {
    let overview = client.overview().await?;
    let ended = overview.ended.iter().filter(|job| job.has_rentals).map(|job| job.id);
    let mut offers = Vec::new();
    for job in overview.jobs.iter().map(|view| view.job.id()).chain(ended) {
        offers.extend(client.offer(job, None).await?.map(|view| (job, view)));
    }
    Ok(offers)
}

/// Strikes machines that were just stopped off the offers that have ended in their domains. An offer that stands
/// may have rented one anew, and so may a `grow` that is starting it.
pub async fn strike_off(
    client: &Client,
    fleets: &Fleets,
    stopped: &NodeList,
) -> anyhow::Result<()> {
    let stopped = fleets.listed_ids(stopped);
    for (job, view) in offers(client).await? {
        let mut returned = &(&view.offer.rented & &stopped) - &view.switching;
        returned.retain(|node| !view.offer.terms.contains_key(&node.domain()));
        if !returned.is_empty() {
            client.offer(job, Some(OfferEvent::Return(returned))).await?;
        }
    }
    Ok(())
}

/// Each pool that has some of `nodes`, with those.
fn by_pool<'a>(pools: &[&'a Fleet], nodes: &BTreeSet<NodeId>) -> Vec<(&'a Fleet, NodeList)> {
    let named = |pool: &Fleet| {
        NodeList::new(nodes.iter().filter_map(|id| Some((*id, pool.names.get(id)?.clone()))))
    };
    pools.iter().map(|&pool| (pool, named(pool))).filter(|(_, nodes)| !nodes.is_empty()).collect()
}

impl Fleets {
    /// The pools that have a command. Any other is there only for its names or prices.
    fn switchable(&self) -> impl Iterator<Item = &Fleet> {
        self.iter().filter(|fleet| fleet.start.is_some() || fleet.stop.is_some())
    }

    pub fn have_commands(&self) -> bool {
        self.switchable().next().is_some()
    }

    /// Whether they can stop each of the offer's machines.
    fn cover(&self, offer: &Offer) -> bool {
        let can_stop =
            |node| self.iter().any(|it| it.stop.is_some() && it.names.contains_key(node));
        offer.rented.iter().all(can_stop)
    }

    /// Whether they could start a machine for the offer, or have one of its to stop.
    pub fn have_work_for(&self, offer: &Offer) -> bool {
        self.switchable().any(|fleet| {
            fleet.start.is_some() && offer.terms.contains_key(&fleet.domain)
                || offer.rented.iter().any(|node| fleet.names.contains_key(node))
        })
    }
}
