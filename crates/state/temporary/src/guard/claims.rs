//! Keeps ranks that began on one node, and are now apart, from making or removing one name at the same time.
//!
//! A keeper claims the name on its own node before it asks the others, so of two at least one sees the other's claim.
//! It then waits until that call has run or is withdrawn. The higher member withdraws meanwhile.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use super::{Guard, Objection};
use crate::agent::Request;
use crate::counted::PathHash;
use crate::{Journal, Testimony};

pub const RETRY_DELAY: Duration = Duration::from_millis(10);

/// A keeper lets a call run within this time of its claim, or looks at the call again.
const CLAIM_AGE_MAX: Duration = Duration::from_secs(2);

/// It is withdrawn when this is dropped.
pub struct Claim {
    /// The thread whose call the kernel is to make. The claim then lasts until its next.
    thread: Option<u32>,
    made_at: Instant,
    mark: PathBuf,
    /// Whether another node was asked.
    spans_nodes: bool,
}

impl Drop for Claim {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.mark);
    }
}

impl Journal {
    /// The directory of the claims, and how those of this path begin.
    fn claims(&self, path: &Path) -> Option<(PathBuf, String)> {
        let prefix = format!("{:016x}-", PathHash::of(path).0);
        Some((self.place(path)?.with_file_name("claims"), prefix))
    }

    fn claim(&self, path: &Path, member: u32) -> io::Result<PathBuf> {
        self.make_store(path)?;
        let (claims, prefix) = self.claims(path).ok_or(io::ErrorKind::PermissionDenied)?;
        fs::create_dir_all(&claims)?;
        let mark = claims.join(format!("{prefix}{member}"));
        fs::File::create(&mark).map(|_| mark)
    }

    /// The members whose calls may be about to make this name.
    pub(crate) fn claimants(&self, path: &Path) -> Vec<u32> {
        let Some((claims, prefix)) = self.claims(path) else { return Vec::new() };
        let claimant = |entry: fs::DirEntry| {
            let member = entry.file_name().to_str()?.strip_prefix(&prefix)?.parse().ok()?;
            let age = entry.metadata().ok()?.modified().ok()?.elapsed().unwrap_or_default();
            (age <= CLAIM_AGE_MAX).then_some(member)
        };
        claims.read_dir().into_iter().flatten().flatten().filter_map(claimant).collect()
    }
}

impl Guard {
    /// Gives a claim, and what `ask` has said while none of the rank's kin had one. There is no claim if what it
    /// says `is_final` without. Only for a directory do the kin on this node count, since the kernel settles the rest.
    pub(super) fn claim(
        &mut self,
        name: &Path,
        is_directory: bool,
        ask: impl Fn(&Self) -> Testimony,
        is_final: impl Fn(&Self, &Testimony) -> bool,
    ) -> (Option<Claim>, Testimony) {
        let (member, mut claim, mut gives_way) = (self.plan.member, None, false);
        loop {
            if !gives_way {
                // Without a store the call cannot be recorded either.
                let mark = self.journal.claim(name, member).unwrap_or_else(|error| {
                    let cause = format!("its change to {name:?} could not be recorded: {error}");
                    self.objection.get_or_insert(Objection::Irreversible(cause));
                    PathBuf::new()
                });
                let made_at = Instant::now();
                let new = || Claim { thread: None, made_at, mark, spans_nodes: false };
                claim.get_or_insert_with(new).made_at = made_at;
                self.end_lease(name);
            }
            let near = if is_directory { self.journal.claimants(name) } else { Vec::new() };
            let testimony = ask(self);
            if is_final(self, &testimony) {
                return (None, testimony);
            }
            let is_kin =
                |other: &u32| self.origin.iter().any(|origin| testimony.is_kin(origin, *other));
            let rival =
                testimony.claimants().chain(near).filter(|it| *it != member && is_kin(it)).min();
            if rival.is_none() && claim.as_ref().is_some_and(|it| !it.has_lapsed()) {
                claim.iter_mut().for_each(|it| it.spans_nodes = !testimony.reports.is_empty());
                return (claim, testimony);
            }
            gives_way = rival.is_some_and(|rival| rival < member);
            claim.take_if(|_| gives_way);
            std::thread::sleep(RETRY_DELAY);
        }
    }

    /// A name that only one can make may be a lock, whose last holder has changed the job's files from another node.
    pub(super) fn after_winning(&self, claim: &Claim) {
        if claim.spans_nodes {
            self.plan.agent.ask(&Request::DoubtFiles)
        }
    }

    pub(super) fn claim_of(&self, thread: u32) -> Option<&Claim> {
        self.claims.iter().rfind(|claim| claim.thread == Some(thread))
    }

    /// Withdraws those whose calls have run, as this thread's last one has.
    pub(super) fn withdraw_claims(&mut self, thread: u32) {
        self.claims.retain(|claim| claim.thread != Some(thread) && !claim.has_lapsed());
    }
}

impl Claim {
    pub fn for_call_of(mut self, thread: u32) -> Self {
        self.thread = Some(thread);
        self
    }

    fn has_lapsed(&self) -> bool {
        self.made_at.elapsed() > CLAIM_AGE_MAX
    }
}
