//! What a job's ranks and their possible targets said of themselves, and the plan for given moves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use causeway_checkpoint::Survey;
use causeway_membership::Account;
use causeway_placement::{
    BURST_USUAL, GAIN_MIN, LinkModel, Node, Pool, RankNeeds, ResizePlanner, Workload,
};
use causeway_wire::inquiry::NodeQuestion;
use causeway_wire::{Change, MemberId, NodeId};
use futures::FutureExt;

use super::plan::{Moves, Plan};
use super::scene::{LINK_ASSUMED, LINK_FEARED, LINK_HOPED, Scene};
use super::{precedent, refuse};

pub struct JobSurvey<'a> {
    scene: &'a Scene<'a>,
    /// The scene's, with its nodes' conditions once the job has been watched.
    pool: Pool,
    links: LinkModel,
    links_hoped: LinkModel,
    links_feared: LinkModel,
    account: Option<Account>,
    pub surveys: Vec<Survey>,
    pub workload: Option<Workload>,
    pub burst: Duration,
    free_bytes: BTreeMap<NodeId, u64>,
}

/// A shorter move costs less to repeat after a loss than to send by way of the nodes' disks.
const LONG_STALL: Duration = Duration::from_secs(3);

/// One with companions moves only in its group.
pub fn can_move_alone(survey: &Survey) -> bool {
    survey.obstacles.is_empty() && survey.companions.is_empty()
}

impl<'a> JobSurvey<'a> {
    /// Surveys the ranks on `sources`, asks `targets` for their free memory, and perhaps watches the job.
    pub async fn ask(
        scene: &'a Scene<'a>,
        sources: &BTreeSet<NodeId>,
        targets: &[&Node],
        watch: bool,
    ) -> anyhow::Result<Self> {
        let free_bytes = scene.ask_agents(targets, NodeQuestion::FreeBytes).map(Ok);
        let (surveys, free_bytes, account) =
            tokio::try_join!(scene.survey(sources), free_bytes, scene.account().map(Ok))?;
        let (links, links_hoped) =
            (scene.link_model(LINK_ASSUMED).await, scene.link_model(LINK_HOPED).await);
        let links_feared = scene.link_model(LINK_FEARED).await;
        let (pool, workload, burst) = (scene.pool.clone(), None, BURST_USUAL);
        let mut ranks = Self {
            scene,
            pool,
            links,
            links_hoped,
            links_feared,
            account,
            surveys,
            workload,
            burst,
            free_bytes,
        };
        if watch {
            ranks.watch(targets).await?;
        }
        Ok(ranks)
    }

    /// Learns the workload, and the condition of the job's nodes and of `targets`.
    pub async fn watch(&mut self, targets: &[&Node]) -> anyhow::Result<()> {
        self.pool = self.scene.measured_pool(targets).await;
        self.workload = self.scene.watch(&self.pool).await?;
        Ok(())
    }

    /// For each rank that has companions, or is one, the lowest rank that it must share a node with.
    pub fn ties(&self) -> Vec<Option<usize>> {
        let seats = self.scene.job.map().seats();
        let position =
            |&member: &u32| seats.binary_search_by_key(&member, |seat| seat.member.0).ok();
        let pairs = self.surveys.iter().enumerate().flat_map(|(rank, survey)| {
            survey.companions.iter().filter_map(position).map(move |other| (rank, other))
        });
        causeway_placement::ties(seats.len(), pairs)
    }

    /// Deals the ranks evenly over the job's nodes and those `offered`. Tied ranks stay if one of them was dealt its own
    /// node, and otherwise follow the one in their middle.
    pub fn spread(&self, offered: &[NodeId]) -> Moves {
        let (map, mut groups) = (self.scene.job.map(), BTreeMap::<_, Vec<usize>>::new());
        let ties = self.ties();
        let first = |rank: usize| ties[rank].unwrap_or(rank);
        (0..ties.len()).for_each(|rank| groups.entry(first(rank)).or_default().push(rank));
        groups.retain(|_, group| group.iter().all(|&rank| self.surveys[rank].obstacles.is_empty()));
        let dealt = self.scene.pool.spread(map, offered, |rank| !groups.contains_key(&first(rank)));
        let (dealt, member) =
            (BTreeMap::from_iter(dealt), |&rank: &usize| map.seats()[rank].member);
        groups.retain(|_, group| group.iter().all(|rank| dealt.contains_key(&member(rank))));
        let follow = |rank| {
            let group = groups.get(&first(rank))?;
            Some((member(&rank), dealt[&member(&group[group.len() / 2])]))
        };
        (0..ties.len()).filter_map(follow).collect()
    }

    pub fn consider<T>(&self, question: impl FnOnce(&ResizePlanner) -> T) -> T {
        let needs = |(survey, tie): (&Survey, _)| RankNeeds {
            bytes: survey.bytes,
            coded_bytes: survey.coded_bytes,
            movable: survey.obstacles.is_empty(),
            tie,
        };
        question(&ResizePlanner {
            pool: &self.pool,
            map: self.scene.job.map(),
            links: &self.links,
            burst: self.burst,
            needs: &self.surveys.iter().zip(self.ties()).map(needs).collect::<Vec<_>>(),
            runs_on: &|rank, node| self.scene.can_run(node, &self.surveys[rank]),
            // A node that did not say is left to judge for itself, before any rank stops.
            free_bytes: &|node| self.free_bytes.get(&node).copied().unwrap_or(u64::MAX),
        })
    }

    /// The gain of the best plan on `usable`, if the job were switched to `--sends buffered`.
    pub fn gain_if_buffered(&self, usable: &[&Node]) -> Option<f64> {
        let workload = self.workload.as_ref()?;
        let buffered = workload.clone().buffered();
        self.consider(|planner| {
            Some(planner.compare(workload, &buffered, &planner.plan(&buffered, usable)?).gain)
        })
    }

    /// How many ranks are tied or cannot move, and the gain of the best plan on `usable` if none were.
    pub fn gain_if_free(&self, usable: &[&Node]) -> Option<(usize, f64)> {
        let workload = self.workload.as_ref()?;
        self.consider(|planner| {
            let is_bound = |needs: &&RankNeeds| !needs.movable || needs.tie.is_some();
            let bound = planner.needs.iter().filter(is_bound).count();
            let free = |needs: &RankNeeds| RankNeeds { movable: true, tie: None, ..*needs };
            let needs = &Vec::from_iter(planner.needs.iter().map(free));
            let planner = ResizePlanner { needs, ..*planner };
            let moves = (bound > 0).then(|| planner.plan(workload, usable))??;
            Some((bound, planner.forecast(workload, &moves).gain))
        })
    }

    /// What keeps the best plan on `usable` from being worth while, if it is the files or the nodes' condition.
    pub fn hindrance(&self, usable: &[&Node]) -> Option<&'static str> {
        let workload = self.workload.as_ref()?;
        let would_pay = |pool: &Pool, workload: &Workload| {
            self.consider(|planner| {
                let planner = ResizePlanner { pool, ..*planner };
                let moves = planner.plan(workload, usable);
                moves.is_some_and(|moves| planner.forecast(workload, &moves).gain >= GAIN_MIN)
            })
        };
        if would_pay(&self.pool, &workload.clone().without_files()) {
            Some("its ranks would wait for their files, which stay at home")
        } else if would_pay(&self.scene.pool, workload) {
            Some("the offered nodes are slower than its own, or busy with other jobs")
        } else {
            None
        }
    }

    /// The first of the chosen ranks that cannot move, and why.
    pub fn obstacle(&self, chosen: impl Fn(MemberId) -> bool) -> Option<String> {
        let map = self.scene.job.map();
        let mut ranks = map.seats().iter().zip(&self.surveys);
        let (seat, survey) =
            ranks.find(|(seat, survey)| !survey.obstacles.is_empty() && chosen(seat.member))?;
        let (rank, node) = (map.rank(seat.member)?, self.scene.node_name(seat.node));
        Some(format!("rank {rank} on {node} cannot move: {}", survey.obstacles.join("; ")))
    }

    pub fn require_movable(&self, moves: &Moves) -> anyhow::Result<()> {
        let movers: BTreeSet<_> = moves.iter().map(|&(member, _)| member).collect();
        self.obstacle(|member| movers.contains(&member)).map_or(Ok(()), refuse)
    }

    pub fn plan(&self, moves: Moves) -> anyhow::Result<Plan> {
        self.require_movable(&moves)?;
        let (mut transfer, stall_min, forecast) = self.consider(|planner| {
            let forecast =
                self.workload.as_ref().map(|workload| planner.forecast(workload, &moves));
            let hoped = ResizePlanner { links: &self.links_hoped, ..*planner };
            (planner.transfer(&moves), hoped.transfer(&moves).stall, forecast)
        });
        let feared =
            self.consider(|it| ResizePlanner { links: &self.links_feared, ..*it }.transfer(&moves));
        // A rank that gave no answer, as during a slow snapshot, may be of any size.
        let targets = BTreeMap::from_iter(moves.iter().copied());
        let is_unknown =
            self.scene.job.map().seats().iter().zip(&self.surveys).any(|(seat, survey)| {
                survey.bytes == 0
                    && targets.get(&seat.member).is_some_and(|to| to.domain() != seat.node.domain())
            });
        let by_snapshot = is_unknown || feared.wide_area_bytes > 0 && feared.stall >= LONG_STALL;
        let mut stall_back = self.consider(|planner| planner.transfer_back(&moves).stall);
        let plan = Plan::of(self.scene, Change::Move(moves))?;
        if let Some(account) =
            self.account.as_ref().filter(|_| self.scene.options.link_mbit.is_none())
            && let Some(stall) = precedent::stall(account.phases(), self.scene.job.map(), &plan.map)
        {
            // The links tell if they have become slower since.
            transfer.stall = transfer.stall.max(stall);
            stall_back = stall_back.max(stall);
        }
        Ok(Plan { transfer, stall_min, stall_back, forecast, by_snapshot, ..plan })
    }
}
