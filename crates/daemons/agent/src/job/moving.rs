//! This node's part in a move, as a source and as a target.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use causeway_membership::{CopyId, MoveStep, Mover, Transfer};
use causeway_mesh::Stream;
use causeway_mover::{ArrivalPages, Arrivals, ImageKey, Refusal, Staged};
use causeway_wire::{AttemptId, JobId, Lane, MemberId, NodeId};
use futures::future::{join_all, try_join, try_join_all};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::job::copying::{Copier, Original};
use crate::job::processes::Processes;
use crate::job::scope::Scope;
use crate::job::setup::Setup;
use crate::job::temporary::Temporary;
use crate::job::turns::Turn;
use crate::node::pids::PidOwners;
use crate::unfinished::Unfinished;

/// By then the streams of an attempt have ended.
const TRIM_DELAY: Duration = Duration::from_millis(500);

/// The attempt that this node works on. Dropping it stops the work.
struct Move {
    attempt: AttemptId,
    step: MoveStep,
    state: Rc<MoveState>,
    _work: AbortOnDropHandle<()>,
}

/// What lasts through both phases of an attempt.
struct MoveState {
    staged: RefCell<BTreeMap<MemberId, Staged>>,
    arrivals: Arc<Arrivals>,
    /// An image can arrive before this node has heard that the attempt is being prepared.
    arrived: watch::Sender<BTreeSet<MemberId>>,
    turn: Turn,
}

impl Drop for MoveState {
    /// Images pass through the heap in small pieces, and `malloc` would keep tens of megabytes of them.
    #[allow(unsafe_code)]
    fn drop(&mut self) {
        let _ = std::thread::Builder::new().spawn(|| {
            std::thread::sleep(TRIM_DELAY);
            // SAFETY: it touches only memory that is free.
            unsafe { libc::malloc_trim(0) };
        });
    }
}

impl PidOwners for Moves {
    fn ranks_with(&self, pid: u32) -> Vec<(JobId, MemberId)> {
        let same = self.processes.own_pids().into_iter().filter(|&(_, own)| own == pid);
        same.map(|(copy, _)| (self.scope.id, copy.member)).collect()
    }
}

/// Sends and receives the ranks of one attempt at a time.
pub struct Moves {
    scope: Rc<Scope>,
    processes: Rc<Processes>,
    setup: Rc<Setup>,
    temporary: Rc<Temporary>,
    copier: Rc<Copier>,
    moving: RefCell<Option<Move>>,
}

impl Moves {
    pub fn new(
        scope: &Rc<Scope>,
        processes: &Rc<Processes>,
        setup: &Rc<Setup>,
        temporary: &Rc<Temporary>,
        copier: &Rc<Copier>,
    ) -> Rc<Self> {
        let moves = Rc::new(Self {
            scope: scope.clone(),
            processes: processes.clone(),
            setup: setup.clone(),
            temporary: temporary.clone(),
            copier: copier.clone(),
            moving: Default::default(),
        });
        scope.node.pids.add(Rc::<Self>::downgrade(&moves));
        moves
    }

    /// The attempt that this node works on, and how far it is.
    pub fn step(&self) -> Option<(AttemptId, MoveStep)> {
        self.moving.borrow().as_ref().map(|moving| (moving.attempt, moving.step.clone()))
    }

    pub fn end(&self) {
        self.moving.take();
    }

    pub fn stage(self: &Rc<Self>, transfer: Transfer) {
        let arrivals = Arc::new(Arrivals::new(transfer.incoming.len()));
        for Mover { copy, .. } in &transfer.incoming {
            self.scope.node.mover.expect_image(self.scope.id, copy.member, &arrivals);
        }
        let state = Rc::new(MoveState {
            staged: RefCell::default(),
            arrivals,
            arrived: Default::default(),
            turn: Turn::new(transfer.outgoing.len()),
        });
        let job = self.clone();
        self.work_on(
            transfer.attempt,
            state.clone(),
            MoveStep::Staging,
            MoveStep::Staged,
            async move {
                job.setup.setting().await.map_err(|error| format!("{error:#}"))?;
                let unlike = job.unlike_targets(&transfer).await;
                job.each_outgoing(&transfer, &state.turn, async |image_key, source, stream| {
                    let may_share =
                        source.departure.is_some_and(|(target, _)| !unlike.contains(&target));
                    let staged =
                        job.scope.node.mover.stage(image_key, &source, may_share, stream).await?;
                    tracing::debug!("staged {image_key:?}: {:?}", staged.sent);
                    state.staged.borrow_mut().insert(image_key.member, staged);
                    Ok(())
                })
                .await
            },
        );
    }

    /// The targets to which this node sends ranks that have too little in common to share pages.
    async fn unlike_targets(&self, transfer: &Transfer) -> BTreeSet<NodeId> {
        let mut groups: BTreeMap<NodeId, Vec<u32>> = BTreeMap::new();
        for Mover { copy, target, .. } in &transfer.outgoing {
            let pid = self.processes.table().get(copy).and_then(|process| process.pid);
            groups.entry(*target).or_default().extend(pid);
        }
        let judge =
            async |(target, pids)| self.scope.node.mover.are_unlike(pids).await.then_some(target);
        join_all(groups.into_iter().map(judge)).await.into_iter().flatten().collect()
    }

    pub fn prepare(self: &Rc<Self>, transfer: Transfer) {
        let state = self.state(transfer.attempt).expect("a move is staged before it is prepared");
        let job = self.clone();
        self.work_on(
            transfer.attempt,
            state.clone(),
            MoveStep::Preparing,
            MoveStep::Prepared,
            async move {
                let send =
                    job.each_outgoing(&transfer, &state.turn, async |image_key, source, stream| {
                        let staged =
                            state.staged.borrow_mut().remove(&image_key.member).unwrap_or_default();
                        let sent = job
                            .scope
                            .node
                            .mover
                            .prepare(image_key, &source, staged, stream)
                            .await?;
                        tracing::debug!("prepared {image_key:?}: {sent:?}");
                        job.temporary.keep_ledger(source.copy).await?;
                        Ok(())
                    });
                let receive = async {
                    let mut arrived = state.arrived.subscribe();
                    let all =
                        arrived.wait_for(|arrived| arrived.len() >= transfer.incoming.len()).await;
                    all.map(drop).map_err(|_| "the move has ended".to_owned())
                };
                let queue = async {
                    let (replica, own) =
                        (job.scope.replica().await, job.scope.node.follower.node());
                    state.turn.queue(&job.scope.node.mesh, job.scope.id, &replica, own).await;
                    std::future::pending().await
                };
                tokio::select! {
                    done = try_join(send, receive) => done.map(drop),
                    never = queue => never,
                }
            },
        );
    }

    fn work_on(
        self: &Rc<Self>,
        attempt: AttemptId,
        state: Rc<MoveState>,
        during: MoveStep,
        after: MoveStep,
        work: impl Future<Output = Result<(), String>> + 'static,
    ) {
        let job = self.clone();
        let task = tokio::task::spawn_local(async move {
            let step = work.await.map_or_else(MoveStep::Refused, |()| after);
            job.moving.borrow_mut().iter_mut().for_each(|moving| moving.step = step.clone());
            job.scope.touch();
        });
        let _work = AbortOnDropHandle::new(task);
        self.moving.replace(Some(Move { attempt, step: during, state, _work }));
        self.scope.touch();
    }

    fn state(&self, attempt: AttemptId) -> Option<Rc<MoveState>> {
        let moving = self.moving.borrow();
        moving
            .as_ref()
            .filter(|moving| moving.attempt == attempt)
            .map(|moving| moving.state.clone())
    }

    /// Waits until this node has begun its part, and gives what arrives in it. The receiver closes when the attempt ends.
    pub async fn arrivals(
        &self,
        attempt: AttemptId,
    ) -> (Arc<Arrivals>, watch::Receiver<BTreeSet<MemberId>>) {
        let state = self.scope.until(|| self.state(attempt)).await;
        (state.arrivals.clone(), state.arrived.subscribe())
    }

    /// For a copy that has arrived.
    pub fn check_pid(&self, copy: CopyId) -> Result<(), String> {
        self.scope.node.pids.admit((self.scope.id, copy.member), self.processes.own_pid(copy))
    }

    /// Votes against the attempt, if this node still works on it.
    pub fn refuse(&self, attempt: AttemptId, cause: String) {
        if let Some(moving) = self.moving.borrow_mut().as_mut().filter(|it| it.attempt == attempt) {
            moving.step = MoveStep::Refused(cause);
        }
        self.scope.touch();
    }

    pub fn note_arrival(&self, image_key: ImageKey, arrival_pages: ArrivalPages) {
        if let Some(state) = self.state(image_key.attempt) {
            let copy = CopyId { member: image_key.member, made_by: image_key.attempt };
            self.processes.with(copy, |process| process.arrival_pages = Some(arrival_pages));
            state.arrived.send_modify(|arrived| _ = arrived.insert(image_key.member));
        }
    }

    pub fn end_of_turn(&self, attempt: AttemptId) -> Option<impl Future<Output = ()> + use<>> {
        Some(self.state(attempt)?.turn.end())
    }

    /// Runs one phase for all outgoing ranks at once, each on a stream of its own.
    async fn each_outgoing(
        self: &Rc<Self>,
        transfer: &Transfer,
        turn: &Turn,
        phase: impl AsyncFn(ImageKey, Original<'_>, Stream) -> Result<(), Refusal>,
    ) -> Result<(), String> {
        let (job, attempt) = (self.scope.replica().await, transfer.attempt);
        let moves = job.undecided_attempt(attempt).map_or(&[][..], |open| open.resize.moves());
        let targets = BTreeSet::from_iter(transfer.outgoing.iter().map(|mover| mover.target));
        let companies = BTreeMap::from_iter(targets.into_iter().map(|target| {
            let going = transfer.outgoing.iter().filter(|mover| mover.target == target);
            (target, self.processes.copy_group(going.map(|mover| mover.copy)))
        }));
        let one = async |&Mover { copy, target, .. }: &Mover| {
            let stream = self
                .scope
                .node
                .mesh
                .connect(target.0, causeway_mover::SERVICE, Lane::Bulk)
                .for_job(self.scope.id);
            let unfinished = Unfinished::new(&stream);
            let image_key = ImageKey { job: self.scope.id, attempt, member: copy.member };
            let source = Original {
                copier: &self.copier,
                copy,
                attempt,
                departure: Some((target, moves)),
                copy_group: companies[&target].clone(),
                turn: Some(turn),
                lead: None,
            };
            let outcome = phase(image_key, source, stream).await;
            unfinished.finish();
            let staying =
                self.processes.check_not_shutting_down(&*self.scope.replica().await, copy);
            outcome.map_err(|cause| cause.0).and(staying).map_err(|cause| {
                let rank = job.map().rank(copy.member).unwrap_or_default();
                format!("rank {rank} cannot move to {}: {cause}", job.node_name(target))
            })
        };
        try_join_all(transfer.outgoing.iter().map(one)).await.map(drop)
    }
}
