//! A registrar on the mesh.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use causeway_membership::messages::{LinkEvent, Post};
use causeway_membership::{Redundancy, Settings, WallTime};
use causeway_membership_driver::{AGGREGATOR_SERVICE, COMMAND_SERVICE, Clock, Links};
use causeway_mesh::Mesh;
use causeway_wire::{DomainId, HostId, Role};
use tokio::sync::watch;

use crate::{Config, Directory, Gauges, PeerMessage, RAFT_TICK, Registrar};

const PEER_SERVICE: &str = "registrar/peer";
const ENTRIES_MAX: usize = 1024;

/// How often a registrar that cannot catch up says why.
const COMPLAINT_PERIOD: Duration = Duration::from_secs(10);

/// How often the nodes are counted for the metrics.
const COUNT_PERIOD: Duration = Duration::from_secs(1);

/// The leading registrar's values hold for the whole cluster.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    pub node: Duration,
    pub console: Duration,
    pub node_return: Duration,
}

/// Runs a registrar that keeps its log under `state`. It waits for its disk, so give it a thread
/// that the mesh's tasks do not need.
pub async fn serve(
    mesh: Mesh,
    state: &Path,
    timeouts: Timeouts,
    redundancy: Redundancy,
    gauges: watch::Sender<Gauges>,
) -> anyhow::Result<Infallible> {
    let mut clock = Clock::new(RAFT_TICK);
    let mut clusters = mesh.clusters();
    let config = Config {
        own: mesh.id(),
        registrars: mesh.cluster().registrar_ids(),
        settings: Settings {
            domain_names: domain_names(&mesh),
            node_timeout: timeouts.node,
            console_timeout: timeouts.console,
            return_timeout: timeouts.node_return,
            redundancy,
            clock_origin: WallTime(std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64),
        },
        entries_max: ENTRIES_MAX,
        seed: rand::random(),
    };
    let mut outbound = Links::<(), PeerMessage>::new(&mesh, PEER_SERVICE);
    outbound.dial(config.registrars.iter().copied().filter(|&id| id != mesh.id()));
    let mut registrar = Registrar::new(config, Directory::open(state, mesh.name())?, clock.now())
        .with_context(|| {
        format!("{} cannot use the log in {}", mesh.name(), state.display())
    })?;
    let mut inbound =
        Links::<_, ()>::listen(&mesh, PEER_SERVICE, |_, peer| is_at_home(peer, Role::Registrar));
    let mut aggregators =
        Links::listen(&mesh, AGGREGATOR_SERVICE, |_, peer| peer.role() == Role::Relay);
    let mut commands = Links::listen_to_readers_too(&mesh, COMMAND_SERVICE, |_, peer| {
        is_at_home(peer, Role::Operator) || is_at_home(peer, Role::Registrar)
    });
    let recordings = state.join("recordings");
    tokio::spawn(crate::recordings::serve(mesh.clone(), recordings, gauges.subscribe()));
    let (mut next_complaint, mut next_count) = (COMPLAINT_PERIOD, Duration::ZERO);
    loop {
        tokio::select! {
            _ = outbound.next() => {}
            (peer, link) = inbound.next() => {
                if let LinkEvent::Message(message) = link {
                    registrar.handle_peer(peer, message, clock.now());
                }
            }
            (aggregator, link) = aggregators.next() => {
                // Nodes leave a relay that is not listed, so their silence there means nothing.
                if is_listed(&mesh, aggregator) {
                    registrar.handle_aggregator(aggregator, link, clock.now());
                } else {
                    registrar.handle_aggregator(aggregator, LinkEvent::Down, clock.now());
                    aggregators.post([Post::Close(aggregator)]);
                }
            }
            (command, link) = commands.next() => registrar.handle_command(command, link, clock.now()),
            Ok(()) = clusters.changed() => registrar.set_domain_names(domain_names(&mesh)),
            now = clock.tick() => {
                registrar.set_lacks_relay(mesh.reach().borrow().relays.is_empty());
                registrar.tick(now);
                let jobs = registrar.registry().map(|registry| registry.live().clone());
                gauges.send_modify(|gauges| {
                    (gauges.leads, gauges.jobs) = (registrar.leads(), jobs);
                    if now >= next_count {
                        (gauges.nodes, next_count) = (registrar.node_counts(), now + COUNT_PERIOD);
                    }
                });
                if let Some((age, missing)) = registrar.awaited(now).filter(|_| now >= next_complaint)
                    && age >= COMPLAINT_PERIOD
                {
                    next_complaint = now + COMPLAINT_PERIOD;
                    complain(&mesh, &missing);
                }
            }
        }
        let was_recovering = registrar.registry().is_none();
        let output = registrar.poll(clock.now());
        if was_recovering && registrar.registry().is_some() {
            // The first registrar campaigns at its first tick.
            clock.hasten();
        }
        for job in output.changed.iter().filter(|_| registrar.leads()) {
            let attempt = job.attempt().map(|attempt| (attempt.kind(), attempt.phase));
            let (id, epoch, life) = (job.id(), job.epoch(), job.life());
            let snapshots =
                Vec::from_iter(job.snapshots().iter().map(|at| (at.id.0, at.step, at.home)));
            let rollback = job.rollback().map(|rollback| rollback.step);
            tracing::info!(%id, name = ?job.spec().name, %epoch, ?life, ?attempt, ?snapshots, ?rollback, "logged");
        }
        // A link whose opening has not been taken drops what is posted to it.
        while outbound.try_next().is_some() {}
        outbound.post(output.to_peers.into_iter().map(|(peer, message)| Post::Send(peer, message)));
        aggregators.post(output.to_aggregators);
        commands.post(output.to_commands);
    }
}

pub(crate) fn is_at_home(host: HostId, role: Role) -> bool {
    host.role() == role && host.domain() == DomainId::HOME
}

fn is_listed(mesh: &Mesh, relay: HostId) -> bool {
    mesh.cluster().domain(relay.domain()).is_some_and(|domain| domain.relay(relay).is_some())
}

fn domain_names(mesh: &Mesh) -> BTreeMap<DomainId, String> {
    mesh.cluster().domains.iter().map(|domain| (domain.id, domain.name.clone())).collect()
}

fn complain(mesh: &Mesh, missing: &[HostId]) {
    let cluster = mesh.cluster();
    if missing.is_empty() {
        return tracing::warn!(
            "{} has heard all the registrars, and cannot go on. If their logs have different histories, \
             stop those that were restored, move their logs away, and start them again",
            mesh.name()
        );
    }
    let names: Vec<_> = missing.iter().filter_map(|&id| cluster.host_name(id)).collect();
    tracing::warn!(
        "{} cannot know that its disk is current until it hears from {}; start that, with the same \
         registrars in its cluster file, and with an empty disk if its own is lost",
        mesh.name(),
        names.join(" and ")
    );
}
