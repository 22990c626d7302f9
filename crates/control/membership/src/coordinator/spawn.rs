//! Turns a rank's spawn request into a join of a new world.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use causeway_wire::local::SpawnRequest;
use causeway_wire::{Change, DomainId, MemberId, NodeId, ProgramId, Seat, codec};

use super::ClusterView;
use super::ballot::Ballot;
use crate::timing::SPAWN_PATIENCE;
use crate::{
    Drain, Event, Finding, Job, Life, MEMBERS_MAX, Misfit, NodeEntry, Resize, Spawn, Token,
};

/// How long spawns wait for a drain to begin bringing a rank home.
const HOMECOMING_WAIT_MAX: Duration = Duration::from_secs(30);

impl ClusterView {
    /// Requests wait their turn in the reports, also through a cut.
    pub(super) fn next_spawn(
        &self,
        job: &Job,
        ballot: &Ballot,
        homebound_since: &mut Option<Duration>,
    ) -> Option<Event> {
        let (parent, node, request) = ballot.findings().find_map(|(domain, finding)| {
            let Finding::Spawn(parent, bytes) = finding else { return None };
            let request: SpawnRequest = codec::decode(bytes).ok()?;
            let node = job.map().seat(*parent)?.node;
            (node.domain() == domain && job.spawned(*parent, request.serial).is_none())
                .then_some((*parent, node, request))
        })?;
        if job.attempt().is_some() || job.stands_still() || job.life() != Life::Running {
            return None;
        }
        *homebound_since =
            self.is_homebound(job).then(|| homebound_since.unwrap_or(self.clock.now()));
        // Home turns away the children of a job that began in clouds, until it has a rank there.
        let awaits_home =
            homebound_since.is_some_and(|since| self.clock.watched(since) < HOMECOMING_WAIT_MAX);
        let (serial, default) = (request.serial, self.default_domain(job, node));
        if awaits_home && default == DomainId::HOME {
            return None;
        }
        self.begin_spawn(job, parent, default, request)
            .unwrap_or_else(|reason| Some(Event::RefuseSpawn { parent, serial, reason }))
    }

    /// Whether the job has no rank at home, and a drain may soon send it one.
    fn is_homebound(&self, job: &Job) -> bool {
        let mut nodes = job.map().seats().iter().map(|seat| seat.node);
        nodes.clone().all(|node| node.domain() != DomainId::HOME)
            && nodes.any(|node| self.drain_of(node).is_some())
    }

    /// Children start in their parent's domain, unless a drain is about to send the parent home.
    fn default_domain(&self, job: &Job, parent: NodeId) -> DomainId {
        let is_closed = self.usable(job, parent.domain()).next().is_none();
        if is_closed && self.drain_of(parent).is_some() { DomainId::HOME } else { parent.domain() }
    }

    /// Whether a node that could be offered may be missing only for the moment.
    fn awaits_node(&self, domain: DomainId) -> bool {
        let now = self.clock.now();
        // A node's own drain ends at its next boot.
        let may_reopen = |node| self.drain_of(node) == Some(Drain::ByItself);
        let is_open = |node| self.drain_of(node).is_none();
        !self.domains.lists_all_nodes(domain, now)
            || self.domains.lately_silent(domain, SPAWN_PATIENCE, now).any(is_open)
            || self.domains.under_notice(domain).any(may_reopen)
    }

    /// Gives nothing while the spawn must wait. A refusal ends most programs.
    fn begin_spawn(
        &self,
        job: &Job,
        parent: MemberId,
        default: DomainId,
        request: SpawnRequest,
    ) -> Result<Option<Event>, String> {
        let count: usize = request.parts.iter().map(|part| part.count as usize).sum();
        if !(1..=MEMBERS_MAX).contains(&count) {
            return Err(Misfit::Size.to_string());
        }
        request.check_size()?;
        if self.disks_full {
            return Ok(None);
        }
        self.overflow().map_or(Ok(()), Err)?;
        let mut loads: BTreeMap<NodeId, u64> = BTreeMap::new();
        for seat in self.registry.live().values().flat_map(|job| job.map().seats()) {
            *loads.entry(seat.node).or_default() += 1;
        }
        let (mut seats, mut nodes) = (Vec::new(), BTreeMap::new());
        for (part, program) in request.parts.iter().zip(job.program_count() as u32..) {
            let domain =
                part.domain.as_deref().map_or(Ok(default), |name| self.domain_named(name))?;
            // A program that names a cloud offers its nodes, as `causeway join` does.
            let candidates = match part.domain.is_some() && domain != DomainId::HOME {
                true => self.open_nodes(domain),
                false => self.usable(job, domain).collect(),
            };
            if !self.domains.is_live(domain, self.clock.now()) {
                let cut = self.domains.cut(&[domain].into(), &self.clock);
                let is_off = self.domains.silence(domain, &self.clock) > SPAWN_PATIENCE;
                let hopeless = cut.filter(|_| is_off && !job.domains().contains(&domain));
                return hopeless.map_or(Ok(None), |cut| Err(self.describe_cut(cut)));
            } else if candidates.is_empty() && part.count > 0 && self.awaits_node(domain) {
                return Ok(None);
            }
            for _ in 0..part.count {
                let load = |id| loads.get(&id).copied().unwrap_or(0);
                let idlest = candidates
                    .iter()
                    .min_by_key(|at| load(at.id) * 1024 / u64::from(at.cores.max(1)));
                let name = || self.settings.domain_name(domain);
                let node =
                    idlest.ok_or_else(|| format!("domain {} has no node for this job", name()))?;
                *loads.entry(node.id).or_default() += 1;
                nodes.entry(node.id).or_insert_with(|| NodeEntry::from(*node));
                let member = MemberId(job.next_member().0 + seats.len() as u32);
                let (world, program) = (job.next_world(), ProgramId(program));
                seats.push(Seat::new(member, node.id, world, program));
            }
        }
        let programs = request.parts.into_iter().map(|part| part.program).collect();
        let spawn = Spawn { parent, serial: request.serial, programs, greeting: request.greeting };
        let resize = Resize {
            base: job.epoch(),
            change: Change::Join(seats),
            offer: Vec::new(),
            release: Vec::new(),
            amendment: None,
            by_snapshot: false,
            takes_free_nodes: false,
            is_drain: false,
            // Like a job's first ranks, children may take any time to start. Their death or a lost node ends it.
            deadline: Duration::MAX,
        };
        job.check(&resize, Some(&spawn)).map_err(|misfit| misfit.to_string())?;
        self.refuse_change(job, &resize.change).map_or(Ok(()), Err)?;
        Ok(Some(Event::Begin {
            token: Token::default(),
            resize: Arc::new(resize),
            spawn: Some(Arc::new(spawn)),
            nodes: nodes.into_values().collect(),
        }))
    }

    fn domain_named(&self, name: &str) -> Result<DomainId, String> {
        let mut domains = self.settings.domain_names.iter();
        let domain = domains.find(|(_, known)| *known == name).map(|(&id, _)| id);
        domain.ok_or_else(|| {
            format!("no domain is named \"{:.64}\"", name.escape_debug().to_string())
        })
    }
}
