//! What ties a rank to its node from outside its own process: the commands that it has left running,
//! and the ranks with which it shares memory or temporary files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use causeway_membership::CopyId;
use causeway_mover::{CopyGroup, Survey, Usage, children};
use causeway_temporary::{Instances, OWN_DISK_OBSTACLE};
use causeway_wire::local::Question;
use causeway_wire::{MemberId, codec};
use futures::future::join_all;
use tokio::time::Instant;

use super::Processes;
use super::sharing::{SMALL_HOSTS, shares_memory};

/// A move waits this long for a command to end. That covers compressing or copying a step's output.
const COMMAND_PATIENCE: Duration = Duration::from_secs(20);
const COMMAND_POLL: Duration = Duration::from_millis(50);

/// A neighbour that is being stopped answers no more, and was asked while the move was staged.
const NEIGHBOUR_PATIENCE: Duration = Duration::from_secs(3);

/// A process that a rank started and that has lost its parent.
struct BackgroundCommand {
    name: String,
    age: Duration,
}

impl BackgroundCommand {
    /// The oldest one of the rank that a keeper started as `pid`. Orphans go to the keeper, or after a
    /// move to the first process of the rank's namespace.
    fn oldest(pid: u32, is_restored: bool) -> Option<BackgroundCommand> {
        let adopter = match is_restored {
            true => *children(pid).first()?,
            false => parent(pid)?,
        };
        let orphans = children(adopter).into_iter().filter(|&orphan| orphan != pid);
        orphans.filter_map(Self::of).max_by_key(|command| command.age)
    }

    fn of(pid: u32) -> Option<BackgroundCommand> {
        const START_FIELD: usize = 19;
        const TICK: Duration = Duration::from_millis(10);
        let (name, fields) = status(pid).filter(|(_, fields)| fields[0] != "Z")?;
        let started = TICK.mul_f64(fields.get(START_FIELD)?.parse().ok()?);
        let now = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
        Some(BackgroundCommand { name, age: Duration::try_from(now).ok()?.saturating_sub(started) })
    }

    fn obstacle(&self) -> String {
        format!("it has left a command running in the background ({})", self.name.escape_debug())
    }
}

/// A process's name, and the fields of its `stat` file from its state on.
fn status(pid: u32) -> Option<(String, Vec<String>)> {
    let text = String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/stat")).ok()?).into_owned();
    let (name, rest) = text.split_once('(')?.1.rsplit_once(") ")?;
    Some((name.to_owned(), rest.split(' ').map(str::to_owned).collect()))
}

pub(super) fn parent(pid: u32) -> Option<u32> {
    status(pid)?.1.get(1)?.parse().ok()
}

impl Processes {
    fn background_command(&self, copy: CopyId) -> Option<BackgroundCommand> {
        let processes = self.table();
        let process = processes.get(&copy)?;
        BackgroundCommand::oldest(process.pid?, process.tag().restored)
    }

    /// The obstacle, if ending this copy now would end a command too.
    pub fn running_command(&self, copy: CopyId) -> Option<String> {
        self.background_command(copy).map(|command| command.obstacle())
    }

    /// Waits for a moment in which a rank has no command in the background, or gives the obstacle.
    pub async fn outwait_commands(&self, copy: CopyId) -> Option<String> {
        let deadline = Instant::now() + COMMAND_PATIENCE;
        loop {
            let command = self.background_command(copy)?;
            if command.age >= COMMAND_PATIENCE || Instant::now() >= deadline {
                return Some(command.obstacle());
            }
            tokio::time::sleep(COMMAND_POLL).await;
        }
    }

    pub fn copy_group(&self, copies: impl Iterator<Item = CopyId>) -> Arc<CopyGroup> {
        let table = self.table();
        CopyGroup::new(
            copies.map(|copy| table.get(&copy).and_then(|it| it.pid).unwrap_or_default()).collect(),
        )
    }

    /// The obstacle, if a rank must stay with one of those for which `is_parted` holds.
    pub async fn broken_tie(
        &self,
        copy: CopyId,
        survey: &Survey,
        is_parted: impl Fn(MemberId) -> bool,
    ) -> Option<String> {
        let job = self.scope.replica().await;
        if let Some(obstacle) = self.broken_signals(&job, copy, &is_parted) {
            return Some(obstacle);
        }
        let parted = |member| job.map().rank(member).filter(|_| is_parted(member));
        if let Some(rank) = survey.companions.iter().find_map(|&member| parted(MemberId(member))) {
            return Some(shares_memory(rank));
        }
        let own: BTreeMap<_, _> = survey.temporary.iter().map(|it| (&it.path, it.usage)).collect();
        if own.is_empty() {
            return None;
        }
        let instances = self.instances(copy);
        let neighbours = self.survey_neighbours(|member, theirs| {
            member != copy.member && is_parted(member) && *theirs == instances
        });
        neighbours.await.into_iter().find_map(|(member, theirs)| {
            let shared = theirs.temporary.iter().find(|file| {
                own.get(&file.path).is_some_and(|&usage| usage.max(file.usage) == Usage::Writes)
            })?;
            let (path, rank) = (shared.path.display(), parted(member)?);
            Some(format!("it shares the file {path} with rank {rank}, so they move only together; {SMALL_HOSTS}"))
        })
    }

    async fn survey_neighbours(
        &self,
        wanted: impl Fn(MemberId, &Instances) -> bool,
    ) -> Vec<(MemberId, Survey)> {
        let mut asked = Vec::new();
        for (copy, process) in self.table_mut().iter_mut() {
            if wanted(copy.member, &process.tag().instances)
                && process.link.as_ref().is_some_and(|link| !link.frozen)
            {
                asked.push((copy.member, process.ask(Question::Survey)));
            }
        }
        self.scope.touch();
        let wait = async |(member, answer)| {
            let answer: Result<Vec<u8>, _> =
                tokio::time::timeout(NEIGHBOUR_PATIENCE, answer).await.ok()?;
            Some((member, codec::decode(&answer.ok()?).ok()?))
        };
        join_all(asked.into_iter().map(wait)).await.into_iter().flatten().collect()
    }

    /// Adds to the surveys of a node's ranks what only their agent can see, for a planner.
    pub async fn add_ties(
        &self,
        answers: &mut [(MemberId, Vec<u8>)],
        obstacle: impl AsyncFn(CopyId, &Survey) -> Option<String>,
    ) {
        let job = self.scope.replica().await;
        let decode = |(member, answer): &(_, Vec<u8>)| Some((*member, codec::decode(answer).ok()?));
        let copy_of = |member| self.table().keys().copied().rfind(|it| it.member == member);
        let instances = |member| copy_of(member).map(|copy| self.instances(copy));
        let mut untied: Vec<_> = answers.iter().filter_map(decode).collect();
        let mut surveys = BTreeMap::new();
        while let Some(first) = untied.first().map(|(member, _)| instances(*member)) {
            let mut group: Vec<_> = untied.extract_if(.., |it| instances(it.0) == first).collect();
            tie(&mut group);
            share_own_disk(&mut group);
            surveys.extend(group);
        }
        let pid_of = |member| self.table().get(&copy_of(member)?)?.pid;
        let pids = Vec::from_iter(self.table().values().filter_map(|process| process.pid));
        let add_segments = |(&member, survey)| {
            self.scope.node.mover.add_segments(survey, pid_of(member).unwrap_or_default(), &pids)
        };
        join_all(surveys.iter_mut().map(add_segments)).await;
        for (member, answer) in answers {
            let Some(mut survey) = surveys.remove(member) else { continue };
            let command = copy_of(*member).and_then(|copy| self.background_command(copy));
            let lasting = command.filter(|command| command.age >= COMMAND_PATIENCE);
            survey.obstacles.extend(lasting.map(|command| command.obstacle()));
            survey.obstacles.extend(pid_of(*member).and_then(|pid| survey.waiting_wrapper(pid)));
            if let Some(copy) = copy_of(*member) {
                self.add_sharing(&job, copy, &mut survey);
                survey.obstacles.extend(obstacle(copy, &survey).await);
            }
            *answer = codec::encode(&survey);
        }
    }
}

/// What one rank of a host has written on the node's own disk holds them all.
fn share_own_disk(surveys: &mut [(MemberId, Survey)]) {
    let find =
        |it: &Survey| it.obstacles.iter().find(|it| it.starts_with(OWN_DISK_OBSTACLE)).cloned();
    let obstacle = surveys.iter().find_map(|(_, survey)| find(survey));
    for (_, survey) in surveys.iter_mut().filter(|(_, survey)| find(survey).is_none()) {
        survey.obstacles.extend(obstacle.clone());
    }
}

/// Makes companions of a node's ranks that share a segment, or a temporary file that one of them writes.
pub fn tie(surveys: &mut [(MemberId, Survey)]) {
    let mut first_holders = BTreeMap::new();
    let all = surveys.iter().flat_map(|(_, survey)| &survey.segments);
    let changeable =
        BTreeSet::from_iter(all.filter(|it| !it.only_reads_file()).map(|it| it.segment()));
    for at in 0..surveys.len() {
        for holding in surveys[at]
            .1
            .segments
            .clone()
            .into_iter()
            .filter(|it| changeable.contains(&it.segment()))
        {
            let first = *first_holders.entry(holding.segment()).or_insert(at);
            for (one, other) in [(first, at), (at, first)].into_iter().filter(|_| first != at) {
                let other = surveys[other].0;
                surveys[one].1.companions.push(other.0);
            }
        }
    }
    let mut users = BTreeMap::<_, Vec<(MemberId, Usage)>>::new();
    for (member, survey) in surveys.iter() {
        for file in &survey.temporary {
            users.entry(file.path.clone()).or_default().push((*member, file.usage));
        }
    }
    for (member, survey) in surveys {
        for file in std::mem::take(&mut survey.temporary) {
            let others = users[&file.path].iter().filter(|(other, _)| other != member);
            let tied = others.filter(|(_, usage)| file.usage.max(*usage) == Usage::Writes);
            survey.companions.extend(tied.map(|(other, _)| other.0));
        }
        survey.companions.sort_unstable();
        survey.companions.dedup();
    }
}
