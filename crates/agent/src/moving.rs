//! This node's part in a move, as a source and as a target.

mod ties;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::OsString;
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use causeway_keeper::ToKeeper;
use causeway_membership::{CopyId, MoveStep, Mover, Transfer};
use causeway_mesh::Stream;
use causeway_mover::{
    Arrivals, Baggage, Passage, Refusal, Restorer, Served, Source, Staged, Survey, Target,
};
use causeway_store::Shown;
use causeway_wire::local::{Question, ToRank};
use causeway_wire::{AttemptId, Change, DomainId, HostId, JobId, Lane, MemberId, NodeId, codec};
use futures::future::{try_join, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::sync::{SetOnce, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::job::LocalJob;
use crate::node::Node;
use crate::process::{Process, Tag};
use crate::turns::Turn;

/// How long a target waits to hear of an attempt from the log, once a source has spoken of it.
const LOG_DELAY_MAX: Duration = Duration::from_secs(30);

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

/// What the target's agent needs to go on where the source's stopped.
#[derive(Serialize, Deserialize)]
struct Note {
    input_offset: u64,
    signals: usize,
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
        phase: impl AsyncFn(Passage, Departing<'_>, Stream) -> Result<(), Refusal>,
    ) -> Result<(), String> {
        let (job, attempt) = (self.replica().await, transfer.attempt);
        let moves = match job.attempt().map(|open| &open.resize.change) {
            Some(Change::Move(moves)) => &moves[..],
            _ => &[],
        };
        let one = async |&Mover { copy, target, .. }: &Mover| {
            let stream = self.node.mesh.connect(target.0, causeway_mover::SERVICE, Lane::Bulk);
            let unfinished = Unfinished(Some(stream.clone()));
            let passage = Passage { job: self.id, attempt, member: copy.member };
            let source = Departing { job: self, copy, attempt, target, moves };
            let outcome = phase(passage, source, stream).await;
            unfinished.finish();
            outcome.map_err(|cause| {
                let rank = job.map().rank(copy.member).unwrap_or_default();
                format!("rank {rank} cannot move to {}: {cause}", job.node_name(target))
            })
        };
        try_join_all(transfer.outgoing.iter().map(one)).await.map(drop)
    }

    /// Lets a stopped copy run. Says whether to do this again, because it has not called back yet.
    pub fn release(&self, copy: CopyId) -> bool {
        let mut processes = self.processes.borrow_mut();
        let process = processes.get_mut(&copy).expect("the review names only listed processes");
        if process.link.as_ref().is_some_and(|link| !link.frozen) {
            process.retag(|tag| tag.stopped_for = None);
            process.baggage.iter_mut().for_each(Baggage::note_release);
            self.touch();
            return false;
        }
        if let Some((pid, attempt)) = process.pid.zip(process.tag().stopped_for)
            && let Err(error) = causeway_mover::release(pid, attempt)
        {
            tracing::debug!("cannot release {} of job {}: {error}", copy.member, self.id);
        }
        true
    }

    fn serves(&self, path: &Path) -> bool {
        self.setting
            .get()
            .is_some_and(|setting| setting.served.iter().any(|root| path.starts_with(root)))
    }
}

/// Drops what an abandoned move has queued, which would otherwise still cross the link.
struct Unfinished(Option<Stream>);

impl Unfinished {
    fn finish(mut self) {
        self.0 = None;
    }
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        self.0.iter().for_each(Stream::abort);
    }
}

struct Departing<'a> {
    job: &'a LocalJob,
    copy: CopyId,
    attempt: AttemptId,
    target: NodeId,
    /// All of the attempt's.
    moves: &'a [(MemberId, NodeId)],
}

fn ended() -> io::Error {
    io::Error::other("it has ended")
}

impl causeway_mover::Turn for Departing<'_> {
    async fn wait(&self) {
        if let Some(ledger) = self.job.ledger(self.attempt) {
            ledger.turn.wait().await;
        }
    }

    fn pass_on(&self) {
        self.job.ledger(self.attempt).inspect(|ledger| ledger.turn.count_sent());
    }
}

impl Source for Departing<'_> {
    fn pid(&self) -> u32 {
        self.job
            .processes
            .borrow()
            .get(&self.copy)
            .and_then(|process| process.pid)
            .unwrap_or_default()
    }

    fn has_company(&self) -> bool {
        self.moves.iter().any(|&(member, node)| node == self.target && member != self.copy.member)
    }

    fn baggage(&self) -> Option<Baggage> {
        self.job.processes.borrow().get(&self.copy)?.baggage.clone()
    }

    fn is_at_home(&self) -> bool {
        self.job.node.follower.node().0.domain() == DomainId::HOME
    }

    async fn survey(&self) -> io::Result<Vec<u8>> {
        let answer = self.job.with_process(self.copy, |process| process.ask(Question::Survey));
        let mut survey: Survey =
            codec::decode(&answer.ok_or_else(ended)?.await.map_err(|_| ended())?)?;
        let is_parted = |member| !self.moves.contains(&(member, self.target));
        survey.obstacles.extend(self.job.broken_tie(self.copy, &survey, is_parted).await);
        if survey.obstacles.is_empty() {
            survey.obstacles.extend(self.job.outwait_commands(self.copy).await);
        }
        Ok(codec::encode(&survey))
    }

    async fn freeze(&self, image: OwnedFd) -> io::Result<()> {
        let is_between_connections =
            |process: &Process| process.link.is_none() && !process.has_ended();
        let is_settled =
            || !self.job.processes.borrow().get(&self.copy).is_some_and(is_between_connections);
        self.job.until(|| is_settled().then_some(())).await;
        let sent = self.job.with_process(self.copy, |process| {
            process.retag(|tag| tag.stopped_for = Some(self.attempt));
            let link = process.link.as_mut()?;
            link.frozen = true;
            link.send(ToRank::Freeze(self.attempt), Some(image));
            Some(())
        });
        sent.flatten().ok_or_else(ended)
    }

    /// The new copy cannot be released before this has arrived. By then the console has the old
    /// copy's output and home has its writes, so both stay in order.
    async fn note(&self) -> Vec<u8> {
        let note = async {
            self.job.running_command(self.copy).map_or(Ok(()), Err)?;
            let stopped = self
                .job
                .with_process(self.copy, |process| (process.flush(), process.tag().signals));
            let (flushed, signals) = stopped.ok_or("it has ended")?;
            self.job.sync_files().await?;
            Ok::<_, String>(Note {
                input_offset: flushed.await.map_err(|_| "it has ended")?,
                signals,
            })
        };
        codec::encode(&note.await)
    }

    fn serves(&self, path: &Path) -> bool {
        self.job.serves(path)
    }

    async fn look_in_view(&self, paths: Vec<OsString>) -> io::Result<HashMap<OsString, Shown>> {
        self.job.look_in_view(paths).await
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
        let setting = job.setting().await.map_err(|error| format!("{error:#}"))?;
        // From the domain's cache. Whatever is still missing then comes from the rank's own node.
        if let Some(seat) = job.replica().await.seat(passage.member) {
            let _ = job.land_program(setting, seat.program.index()).await;
        }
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
        let setting = job.setting().await.map_err(io::Error::other)?;
        let (copy, secret) =
            (CopyId { member: passage.member, made_by: passage.attempt }, rand::random());
        if job.processes.borrow().contains_key(&copy) {
            return Err(io::Error::other("it has arrived already"));
        }
        let tag =
            Tag { secret, stopped_for: Some(passage.attempt), restored: true, ..Tag::default() };
        job.processes.borrow_mut().insert(copy, Process::new(tag));
        let mut launch = job.bare_launch(setting, copy.member, secret);
        (launch.program, launch.arguments) = (restorer.program.into(), restorer.arguments);
        job.start_keeper(copy, launch, Some(restorer.image), None);
        Ok(())
    }

    async fn take_note(&self, passage: Passage, note: Vec<u8>) -> Result<(), String> {
        let note = codec::decode::<Result<_, String>>(&note).map_err(|error| error.to_string())?;
        let Note { input_offset, signals } = note?;
        let copy = CopyId { member: passage.member, made_by: passage.attempt };
        let taken = self.expected(passage).await?.with_process(copy, |process| {
            process.retag(|tag| tag.signals = signals);
            process.send(ToKeeper::InputFrom(input_offset));
        });
        taken.ok_or_else(|| "its new copy has ended".into())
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
