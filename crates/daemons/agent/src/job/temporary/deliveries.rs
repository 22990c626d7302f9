//! Once a host's ranks here have ended, sends what they have left in its instances to its first node.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::io;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use causeway_access::{ClaimMode, TemporaryName};
use causeway_membership::{CopyId, Job};
use causeway_temporary::{Instances, Journal, Origin, PIECE_BYTES_MAX, Piece, Sender};
use causeway_wire::Host;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::Temporary;
use super::claims::claimant;
use crate::console::ToTable;
use crate::job::setup::Setting;
use crate::services::temporary::Question;

/// More is likely to be spill, and the job's end must not wait long for that.
const SENT_BYTES_MAX: u64 = 256 << 20;

/// Nor for a cut to heal.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(30);

/// By host: the copies whose files were last sent, and whether that is still under way.
pub type Deliveries = RefCell<BTreeMap<Host, (Vec<CopyId>, bool)>>;

impl Temporary {
    /// Where the [`Origin`] of a host that has come here is noted.
    pub(super) fn visitor_file(&self, instances: &Instances) -> PathBuf {
        self.folder().join(format!("visitor-{}", instances.host().unwrap_or_default()))
    }

    /// Says whether any is under way.
    pub fn deliver(self: &Rc<Self>, job: &Job) -> bool {
        let (node, mut hosts) =
            (self.scope.node.follower.node(), BTreeMap::<_, (Instances, Vec<_>, bool)>::new());
        for (&copy, process) in
            self.processes.table().iter().filter(|it| !it.1.tag().instances.is_empty())
        {
            if let Some(seat) = job.seat(copy.member).filter(|seat| seat.node == node) {
                let new = || (process.tag().instances.clone(), Vec::new(), true);
                let (_, copies, have_ended) = hosts.entry(seat.host).or_insert_with(new);
                // A member's later copy comes after its earlier.
                copies.retain(|earlier: &CopyId| earlier.member != copy.member);
                copies.push(copy);
                *have_ended &= process.finished;
            }
        }
        let mut deliveries = self.deliveries.borrow_mut();
        for (host, (instances, copies, have_ended)) in hosts {
            let is_due = |(sent, is_busy): &(Vec<_>, bool)| {
                !is_busy && copies.iter().any(|it| !sent.contains(it))
            };
            if have_ended && job.rollback().is_none() && deliveries.get(&host).is_none_or(is_due) {
                deliveries.insert(host, (copies.clone(), true));
                let (this, timeline) = (self.clone(), job.timeline().0);
                let names = [node, host.node].map(|node| job.node_name(node).to_owned());
                self.scope.spawn(async move {
                    let [here, first] = names;
                    let text = match this.send_files((host, timeline), &instances, &copies).await {
                        Ok(kept) => kept.first().map(|example| {
                            format!(
                                "{} temporary file(s) of member {}'s host could not be put on {first}, where it began, \
                                 and are kept on {here}, such as {example:?}",
                                kept.len(),
                                host.first.0
                            )
                        }),
                        Err(error) => Some(format!("the temporary files on {here} could not be put on {first}: {error}")),
                    };
                    if let Some(text) = text {
                        tracing::warn!("{text}");
                        let _ = timeout(ANSWER_TIME_MAX, this.ask_table::<()>(&ToTable::Kept(text))).await;
                    }
                    this.deliveries.borrow_mut().entry(host).and_modify(|it| it.1 = false);
                    this.scope.touch();
                });
            }
        }
        deliveries.values().any(|&(_, is_busy)| is_busy)
    }

    /// The names that these copies have written here, and that no rank has written elsewhere.
    async fn left_names(
        &self,
        journal: &Arc<Journal>,
        origin: Option<&Origin>,
        (copies, walks): (&[CopyId], bool),
    ) -> io::Result<BTreeSet<PathBuf>> {
        let (walker, mut names) = (journal.clone(), BTreeSet::new());
        if walks {
            names.extend(spawn_blocking(move || walker.names_in_instances()).await?);
        }
        for &copy in copies {
            let claims = self.claim_log().read(claimant(copy))?.into_iter();
            let written = claims.filter(|(name, claim)| {
                claim.mode != ClaimMode::Read
                    && claim.directory == journal.directory_of(name.path())
            });
            names.extend(written.map(|(name, _)| name.path.into()));
        }
        if let Some(origin) = origin.filter(|_| !names.is_empty()) {
            let question = ToTable::Outdated(
                names.iter().filter_map(|it| journal.name_here(origin, it)).collect(),
            );
            let Ok(outdated) =
                timeout(ANSWER_TIME_MAX, self.ask_table::<Vec<TemporaryName>>(&question)).await
            else {
                let kept: io::Result<Vec<_>> =
                    names.iter().map(|path| journal.keep(path)).collect();
                return Err(io::Error::other(format!(
                    "the console does not answer, so they are kept, such as {:?}",
                    kept?[0]
                )));
            };
            outdated.iter().for_each(|name| _ = names.remove(name.path()));
        }
        Ok(names)
    }

    /// Gives the places of the files that are kept here instead.
    async fn send_files(
        self: &Rc<Self>,
        (host, timeline): (Host, u32),
        instances: &Instances,
        copies: &[CopyId],
    ) -> io::Result<Vec<PathBuf>> {
        let setting = self.setup.setting().await.map_err(io::Error::other)?;
        let (journal, is_here) = (
            Arc::new(self.journal(setting, instances)),
            host.node == self.scope.node.follower.node(),
        );
        let origin = [self.origin_file(instances), self.visitor_file(instances)]
            .iter()
            .find_map(|it| Origin::load(it));
        let names = self.left_names(&journal, origin.as_ref(), (copies, is_here)).await?;
        let began = origin.as_ref().and_then(|origin| origin.began);
        let sender = Sender { host: host.first.0, timeline, is_small: host.is_small, began };
        let mut batch = Batch::new(sender, origin.filter(|_| !is_here));
        let mut room = if is_here { u64::MAX } else { SENT_BYTES_MAX };
        // What is in a directory goes before it, and comes after it.
        for path in names.iter().rev().filter(|path| journal.size_of(path).is_none()) {
            batch.add(Piece::removal(path), (self, setting)).await;
        }
        for (path, size) in names.iter().filter_map(|path| Some((path, journal.size_of(path)?))) {
            let mut next = room.checked_sub(size).map(|left| room = left).map(|()| 0);
            batch.refused.extend(next.is_none().then(|| path.into()));
            while let Some(offset) = next.take().filter(|_| !batch.is_cut_off) {
                let (journal, name) = (journal.clone(), path.clone());
                match spawn_blocking(move || journal.piece(&name, offset)).await? {
                    Ok((piece, after)) => {
                        batch.add(piece, (self, setting)).await;
                        next = after;
                    }
                    Err(_) => _ = batch.refused.insert(path.into()),
                }
            }
            batch.refused.extend(batch.is_cut_off.then(|| path.into()));
        }
        batch.send((self, setting)).await;
        // An older version must not be taken for the result.
        let kept =
            Vec::from_iter(std::mem::take(&mut batch.refused).into_iter().map(PathBuf::from));
        for path in &kept {
            batch.add(Piece::removal(path), (self, setting)).await;
        }
        batch.send((self, setting)).await;
        kept.iter()
            .filter(|path| journal.size_of(path).is_some())
            .map(|path| journal.keep(path))
            .collect()
    }
}

/// The pieces on their way to one node.
struct Batch {
    /// Nothing, for this node's own directories.
    to: Option<Origin>,
    sender: Sender,
    pieces: Vec<Piece>,
    bytes: u64,
    refused: BTreeSet<OsString>,
    is_cut_off: bool,
}

impl Batch {
    fn new(sender: Sender, to: Option<Origin>) -> Self {
        Self {
            to,
            sender,
            pieces: Vec::new(),
            bytes: 0,
            refused: BTreeSet::new(),
            is_cut_off: false,
        }
    }

    async fn add(&mut self, piece: Piece, node: (&Rc<Temporary>, &Setting)) {
        self.bytes += piece.bytes();
        self.pieces.push(piece);
        if self.bytes >= PIECE_BYTES_MAX {
            self.send(node).await;
        }
    }

    async fn send(&mut self, (temporary, setting): (&Rc<Temporary>, &Setting)) {
        let (pieces, sender) = (std::mem::take(&mut self.pieces), self.sender);
        let paths = Vec::from_iter(pieces.iter().map(|piece| piece.path.clone()));
        self.bytes = 0;
        let refused = match &self.to {
            _ if pieces.is_empty() => return,
            _ if self.is_cut_off => None,
            Some(origin) => {
                let ask = async |console| {
                    let question =
                        Question::Deliver(origin.ticket.clone(), console, sender, pieces.clone());
                    io::Result::Ok(temporary.ask_while_there(origin.node, question).await)
                };
                let answer = timeout(ANSWER_TIME_MAX, temporary.scope.with_console(ask)).await;
                answer.ok().and_then(|answer| answer.ok()?)
            }
            None => {
                let journal = temporary.journal(setting, &Instances::default());
                spawn_blocking(move || journal.receive(sender, pieces)).await.ok()
            }
        };
        self.is_cut_off = refused.is_none();
        self.refused.extend(refused.unwrap_or(paths));
    }
}
