//! A coordinator whose proposals commit at once, one relay in each of two domains, and two nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use causeway_membership::messages::{
    FromAgent, FromCommand, LinkEvent, Post, Reply, Request, ToCommand,
};
use causeway_membership::timing::TICK;
use causeway_membership::{
    Aggregator, Coordinator, CopyId, Exit, Facts, Incarnation, Job, NodeInfo, Order, Process,
    Record, Registry, Settings, Token, review,
};
use causeway_wire::local::{RankState, SpawnRequest, Stage};
use causeway_wire::{
    AttemptId, DomainId, HostId, JobId, JobSpec, MemberId, NodeId, Program, ProgramId,
    RankSettings, Role, Seat, WorldId,
};

pub const JOB: JobId = JobId(1);

pub fn host(domain: u8, role: Role) -> HostId {
    HostId::new(DomainId(domain), role, "host")
}

pub fn node(domain: u8) -> NodeInfo {
    NodeInfo {
        id: NodeId(host(domain, Role::Agent)),
        name: format!("node-{domain}"),
        incarnation: Incarnation(1),
        cores: 1,
        memory_bytes: 1,
        cpu_features: Vec::new(),
        is_drained: false,
        host_name: format!("machine-{domain}"),
    }
}

/// Member 0 is at home, and member 1 in the other domain.
pub fn seats() -> Vec<Seat> {
    let seat = |at: u8| Seat::new(MemberId(at.into()), node(at).id, WorldId(0), ProgramId(0));
    vec![seat(0), seat(1)]
}

pub fn spec(elastic: bool) -> JobSpec {
    JobSpec {
        snapshots: Default::default(),
        allocation: Default::default(),
        allowances: Default::default(),
        name: "job".into(),
        console: host(0, Role::Operator),
        programs: vec![Program {
            path: "model".into(),
            arguments: vec![],
            directory: "/".into(),
            number: 0,
        }],
        settings: RankSettings { elastic, ..RankSettings::default() },
    }
}

fn leader(term: u64, registry: &Registry, now: Duration) -> Coordinator {
    let names = [(DomainId(0), "home".into()), (DomainId(1), "east".into())];
    Coordinator::new(
        host(0, Role::Registrar),
        term,
        Settings::new(names.into()),
        registry.clone(),
        now,
    )
}

pub struct Bench {
    pub now: Duration,
    pub coordinator: Coordinator,
    pub aggregators: [Aggregator; 2],
    /// Whether the second domain's relay reaches the leader, and whether its node speaks.
    pub is_linked: bool,
    pub node_speaks: bool,
    pub console_speaks: bool,
    pub replies: BTreeMap<Token, Reply>,
    /// The stage of each node's one rank, if it has called `MPI_Init`, and its exit.
    pub ranks: [(Option<Stage>, Option<Exit>); 2],
    /// What the rank at home asks for.
    pub spawns: Vec<SpawnRequest>,
    pub registry: Registry,
    /// While this is present, proposals wait in it for [`Self::commit`].
    pub uncommitted: Option<Vec<Record>>,
    /// What the leader has sent into a cut.
    delayed: Vec<Order>,
}

impl Bench {
    pub fn new(elastic: bool) -> Self {
        Self::of(spec(elastic))
    }

    pub fn of(spec: JobSpec) -> Self {
        let (now, mut registry) = (Duration::ZERO, Registry::default());
        registry.apply(&Record::Found { lineage: 1 });
        let mut bench = Self {
            now,
            coordinator: leader(1, &registry, now),
            aggregators: [0, 1].map(|domain| Aggregator::new(DomainId(domain), now)),
            is_linked: true,
            node_speaks: true,
            console_speaks: true,
            replies: BTreeMap::new(),
            ranks: [0, 1].map(|_| (Some(Stage::Running), None)),
            spawns: Vec::new(),
            registry,
            uncommitted: None,
            delayed: Vec::new(),
        };
        bench.connect();
        bench.ask(Token(0), false, Request::Create { spec, seats: seats(), site: None });
        bench
    }

    fn connect(&mut self) {
        for domain in [0, 1] {
            self.coordinator.handle_aggregator(host(domain, Role::Relay), LinkEvent::Up, self.now);
            if domain == 0 || self.node_speaks {
                self.agent_says(domain, FromAgent::Hello { node: node(domain), seen: None });
            }
        }
        self.coordinator.handle_command(host(0, Role::Operator), LinkEvent::Up, self.now);
    }

    /// Only the log is left.
    pub fn restart_leader_and_relays(&mut self) {
        self.coordinator = leader(2, &self.registry, self.now);
        self.aggregators = [0, 1].map(|domain| {
            let known = self.aggregators[usize::from(domain)].acquaintances().clone();
            Aggregator::new(DomainId(domain), self.now).with_acquaintances(known)
        });
        self.connect();
    }

    pub fn job(&self) -> &Arc<Job> {
        self.registry.job(JOB).expect("the job was created")
    }

    pub fn ask(&mut self, token: Token, repeated: bool, request: Request) {
        self.command_says(FromCommand::Request { token, repeated, request });
        self.settle();
    }

    pub fn command_says(&mut self, message: FromCommand) {
        self.coordinator.handle_command(
            host(0, Role::Operator),
            LinkEvent::Message(message),
            self.now,
        );
    }

    pub fn agent_says(&mut self, domain: u8, message: FromAgent) {
        self.aggregators[usize::from(domain)].handle_agent(
            node(domain).id,
            LinkEvent::Message(message),
            self.now,
        );
    }

    pub fn pass(&mut self, seconds: u32) {
        for _ in 0..Duration::from_secs(seconds.into()).div_duration_f32(TICK) as u32 {
            self.now += TICK;
            self.aggregators.iter_mut().for_each(|aggregator| aggregator.tick(self.now));
            self.coordinator.tick(self.now);
            if self.console_speaks {
                self.command_says(FromCommand::Beat);
            }
            self.settle();
        }
    }

    /// Passes messages round for long enough that nothing more follows from them.
    pub fn settle(&mut self) {
        std::mem::take(&mut self.delayed).into_iter().for_each(|order| self.obey(order));
        for _ in 0..20 {
            for domain in [0, 1] {
                self.report(domain);
                for post in self.aggregators[usize::from(domain)].poll().to_registrars {
                    if let (Post::Send(_, message), true) = (post, domain == 0 || self.is_linked) {
                        self.coordinator.handle_aggregator(
                            host(domain, Role::Relay),
                            LinkEvent::Message(message),
                            self.now,
                        );
                    }
                }
            }
            self.coordinator.poll().into_iter().for_each(|order| self.obey(order));
        }
    }

    /// Commits the oldest proposal that waits.
    pub fn commit(&mut self) {
        let mut waiting = self.uncommitted.take().expect("proposals wait");
        self.obey(Order::Propose(waiting.remove(0)));
        self.uncommitted = Some(waiting);
        self.settle();
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Propose(record) if let Some(waiting) = &mut self.uncommitted => {
                waiting.push(record)
            }
            Order::Propose(record) => {
                self.registry.apply(&record);
                self.coordinator.commit(&record, self.now);
            }
            Order::ToAggregator(to, message) if to.domain().0 == 1 && !self.is_linked => {
                self.delayed.push(Order::ToAggregator(to, message))
            }
            Order::ToAggregator(to, message) => {
                let (aggregator, leader) =
                    (&mut self.aggregators[to.domain().index()], host(0, Role::Registrar));
                aggregator.handle_registrar(leader, LinkEvent::Message(message), self.now).unwrap();
            }
            Order::ToCommand(_, ToCommand::Reply(token, reply)) => {
                drop(self.replies.insert(token, reply))
            }
            Order::ToCommand(..) => {}
        }
    }

    fn report(&mut self, domain: u8) {
        if domain == 1 && !self.node_speaks {
            return;
        }
        let Some(job) = self.registry.live().get(&JOB) else {
            return self.agent_says(domain, FromAgent::Beat);
        };
        let (stage, exit) = &mut self.ranks[usize::from(domain)];
        let warned_of = job.attempt().map(|attempt| attempt.id).unwrap_or_default();
        let process = Process {
            copy: CopyId { member: MemberId(domain.into()), made_by: AttemptId(0) },
            state: stage.map(|stage| RankState { epoch: Some(job.epoch()), stage, warned_of }),
            stopped_for: None,
            exit: exit.clone(),
            has_input: false,
            finalized_in: None,
            spawns: if domain == 0 { self.spawns.clone() } else { Vec::new() },
        };
        let NodeInfo { id: node, incarnation, .. } = node(domain);
        let review = review(
            job,
            Facts {
                starts: &Default::default(),
                node,
                incarnation,
                processes: &[process],
                moving: None,
                unwritten: false,
                images: &Default::default(),
            },
        );
        if review
            .actions
            .iter()
            .any(|action| matches!(action, causeway_membership::Action::Kill(_)))
        {
            *exit = Some(Exit::Signal(9));
        }
        self.agent_says(domain, FromAgent::Report(JOB, review.report));
    }
}
