//! This node's part in a move, as a source and as a target.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use causeway_membership::{CopyId, MoveStep, Mover, Transfer};
use causeway_mesh::Stream;
use causeway_mover::{Arrivals, Passage, Refusal, Restorer, Served, Staged, Target};
use causeway_program_store::Shown;
use causeway_wire::{AttemptId, Change, HostId, JobId, Lane, MemberId};
use futures::future::{try_join, try_join_all};
use tokio::sync::{SetOnce, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::copying::{Original, Unfinished, ended};
use crate::job::LocalJob;
use crate::node::Node;
use crate::turns::Turn;

/// How long a target waits to hear of an attempt from the log, once a source has spoken of it.
pub const LOG_DELAY_MAX: Duration = Duration::from_secs(30);

/// By then the streams of an attempt have ended.
const TRIM_DELAY: Duration = Duration::from_millis(500);

/// The attempt that this node works on. Dropping it stops the work.
pub struct Move {
    pub attempt: AttemptId,
    pub step: MoveStep,
    ledger: Rc<Ledger>,
    _work: AbortOnDropHandle<()>,
}

/// What lasts through both phases of an attempt.
struct Ledger {
    staged: RefCell<BTreeMap<MemberId, Staged>>,
    arrivals: Arc<Arrivals>,
    /// An image can arrive before this node has heard that the attempt is being prepared.
    arrived: watch::Sender<BTreeSet<MemberId>>,
    turn: Turn,
}

impl Drop for Ledger {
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

impl LocalJob {
    pub fn stage_move(self: &Rc<Self>, transfer: Transfer) {
        let arrivals = Arc::new(Arrivals::new(transfer.incoming.len()));
        let ledger = Rc::new(Ledger {
            staged: RefCell::default(),
            arrivals,
            arrived: Default::default(),
            turn: Turn::new(transfer.outgoing.len()),
        });
        let job = self.clone();
        self.work_on(
            transfer.attempt,
            ledger.clone(),
            MoveStep::Staging,
            MoveStep::Staged,
            async move {
                job.setting().await.map_err(|error| format!("{error:#}"))?;
                job.each_outgoing(&transfer, async |passage, source, stream| {
                    let staged = job.node.mover.stage(passage, &source, stream).await?;
                    tracing::debug!("staged {passage:?}: {:?}", staged.sent);
                    ledger.staged.borrow_mut().insert(passage.member, staged);
                    Ok(())
                })
                .await
            },
        );
    }

    pub fn prepare_move(self: &Rc<Self>, transfer: Transfer) {
        let ledger = self.ledger(transfer.attempt).expect("a move is staged before it is prepared");
        let job = self.clone();
        self.work_on(
            transfer.attempt,
            ledger.clone(),
            MoveStep::Preparing,
            MoveStep::Prepared,
            async move {
                let send = job.each_outgoing(&transfer, async |passage, source, stream| {
                    let staged =
                        ledger.staged.borrow_mut().remove(&passage.member).unwrap_or_default();
                    let sent = job.node.mover.prepare(passage, &source, staged, stream).await?;
                    tracing::debug!("prepared {passage:?}: {sent:?}");
                    Ok(())
                });
                let receive = async {
                    let mut arrived = ledger.arrived.subscribe();
                    let all =
                        arrived.wait_for(|arrived| arrived.len() >= transfer.incoming.len()).await;
                    all.map(drop).map_err(|_| "the move has ended".to_owned())
                };
                let queue = async {
                    let (replica, own) = (job.replica().await, job.node.follower.node());
                    ledger.turn.queue(&job.node.mesh, job.id, &replica, own).await;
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
        ledger: Rc<Ledger>,
        during: MoveStep,
        after: MoveStep,
        work: impl Future<Output = Result<(), String>> + 'static,
    ) {
        let job = self.clone();
        let task = tokio::task::spawn_local(async move {
            let step = work.await.map_or_else(MoveStep::Refused, |()| after);
            job.moving.borrow_mut().iter_mut().for_each(|moving| moving.step = step.clone());
            job.touch();
        });
        let _work = AbortOnDropHandle::new(task);
        self.moving.replace(Some(Move { attempt, step: during, ledger, _work }));
        self.touch();
    }

    fn ledger(&self, attempt: AttemptId) -> Option<Rc<Ledger>> {
        let moving = self.moving.borrow();
        moving
            .as_ref()
            .filter(|moving| moving.attempt == attempt)
            .map(|moving| moving.ledger.clone())
    }

    pub fn end_of_turn(&self, attempt: AttemptId) -> Option<impl Future<Output = ()> + use<>> {
        Some(self.ledger(attempt)?.turn.end())
    }

    /// Runs one phase for all outgoing ranks at once, each on a stream of its own.
    async fn each_outgoing(
        &self,
        transfer: &Transfer,
        phase: impl AsyncFn(Passage, Original<'_>, Stream) -> Result<(), Refusal>,
    ) -> Result<(), String> {
        let (job, attempt) = (self.replica().await, transfer.attempt);
        let moves = match job.attempt().map(|open| &open.resize.change) {
            Some(Change::Move(moves)) => &moves[..],
            _ => &[],
        };
        let one = async |&Mover { copy, target, .. }: &Mover| {
            let stream = self.node.mesh.connect(target.0, causeway_mover::SERVICE, Lane::Bulk);
            let unfinished = Unfinished::new(&stream);
            let passage = Passage { job: self.id, attempt, member: copy.member };
            let source = Original { job: self, copy, attempt, departure: Some((target, moves)) };
            let outcome = phase(passage, source, stream).await;
            unfinished.finish();
            outcome.map_err(|cause| {
                let rank = job.map().rank(copy.member).unwrap_or_default();
                format!("rank {rank} cannot move to {}: {cause}", job.node_name(target))
            })
        };
        try_join_all(transfer.outgoing.iter().map(one)).await.map(drop)
    }
}

impl causeway_mover::Turn for Original<'_> {
    async fn wait(&self) {
        if let Some(ledger) = self.job.ledger(self.attempt) {
            ledger.turn.wait().await;
        }
    }

    fn pass_on(&self) {
        self.job.ledger(self.attempt).inspect(|ledger| ledger.turn.count_sent());
    }
}

/// This node, as one source sees it.
struct Arriving {
    node: Rc<Node>,
    source: HostId,
    /// It closes when the attempt ends here.
    admitted: SetOnce<watch::Receiver<BTreeSet<MemberId>>>,
}

impl Arriving {
    /// The job, if its log has this source sending this rank here in an attempt that is still open.
    async fn expected(&self, passage: Passage) -> Result<Rc<LocalJob>, String> {
        let heard = async {
            let local = self.node.wait_for(passage.job).await;
            let begun = |job: &causeway_membership::Job| {
                job.decided() >= passage.attempt
                    || job.attempt().is_some_and(|open| open.id == passage.attempt)
            };
            (local.replica_when(begun).await, local)
        };
        let (job, local) = tokio::time::timeout(LOG_DELAY_MAX, heard)
            .await
            .map_err(|_| "the target has not heard of the move")?;
        let open = job.attempt().filter(|open| open.id == passage.attempt && !open.is_decided());
        let planned = open.is_some_and(|open| match &open.resize.change {
            Change::Move(moves) => moves.contains(&(passage.member, self.node.follower.node())),
            _ => false,
        });
        let from_its_node = job.seat(passage.member).is_some_and(|seat| seat.node.0 == self.source);
        if planned && from_its_node {
            Ok(local)
        } else {
            Err("the target expects no such move".into())
        }
    }
}

impl Target for Arriving {
    async fn admit(&self, passage: Passage) -> Result<Arc<Arrivals>, String> {
        let job = self.expected(passage).await?;
        job.ready_for(passage.member).await?;
        // This node begins its own part once its outgoing ranks can be surveyed.
        let decided = job.replica_when(|job| job.decided() >= passage.attempt);
        let ledger = tokio::select! {
            ledger = job.until(|| job.ledger(passage.attempt)) => ledger,
            _ = decided => return Err("the target expects no such move".into()),
        };
        let _ = self.admitted.set(ledger.arrived.subscribe());
        Ok(ledger.arrivals.clone())
    }

    async fn start(&self, passage: Passage, restorer: Restorer) -> io::Result<()> {
        let job = self.expected(passage).await.map_err(io::Error::other)?;
        let copy = CopyId { member: passage.member, made_by: passage.attempt };
        job.start_restorer(copy, passage.attempt, restorer).await
    }

    async fn take_note(&self, passage: Passage, note: Vec<u8>) -> Result<(), String> {
        let copy = CopyId { member: passage.member, made_by: passage.attempt };
        self.expected(passage).await?.take_note(copy, &note)
    }

    fn serves(&self, job: JobId, path: &Path) -> bool {
        self.node.find(job).is_some_and(|job| job.serves(path))
    }

    async fn look_in_view(
        &self,
        job: JobId,
        paths: Vec<OsString>,
    ) -> io::Result<HashMap<OsString, Shown>> {
        self.node.find(job).ok_or_else(ended)?.look_in_view(paths).await
    }
}

/// Answers one stream from a source, until its attempt is decided at the latest.
pub async fn serve(node: Rc<Node>, stream: Stream) -> anyhow::Result<()> {
    let target = Arriving { node: node.clone(), source: stream.peer(), admitted: SetOnce::new() };
    // The source of this rank, or of one whose pages it waits for, may have died.
    let abandoned = async {
        let mut arrived = target.admitted.wait().await.clone();
        while arrived.changed().await.is_ok() {}
    };
    let served = tokio::select! {
        served = node.mover.serve(&target, stream) => served?,
        () = abandoned => return Ok(()),
    };
    // The source reports a failure, with its cause.
    if let Served::Arrived(passage, baggage) = served
        && let Some(job) = node.find(passage.job)
        && let Some(ledger) = job.ledger(passage.attempt)
    {
        let copy = CopyId { member: passage.member, made_by: passage.attempt };
        job.with_process(copy, |process| process.baggage = Some(baggage));
        ledger.arrived.send_modify(|arrived| _ = arrived.insert(passage.member));
    }
    Ok(())
}
