//! Keeps ranks that began on one node, and are now apart, from making one name at the same time.
//!
//! A keeper claims the name on its own node before it asks the others, so of two at least one sees the other's claim.
//! It then waits until that call has run or is withdrawn. The higher member withdraws meanwhile.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use super::{Guard, Objection};
use crate::counted::PathHash;
use crate::{Journal, Testimony};

const RETRY_DELAY: Duration = Duration::from_millis(10);

/// A keeper lets a call run within this time of its claim, or looks at the call again.
const CLAIM_AGE_MAX: Duration = Duration::from_secs(2);

/// One that a thread's last call has made.
pub struct Claim {
    thread: u32,
    made_at: Instant,
    mark: PathBuf,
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
    /// Gives what `ask` says while the rank has claimed the name, and none of its kin has.
    pub(super) fn claim(
        &mut self,
        (thread, name): (u32, &Path),
        ask: impl Fn(&Self) -> Testimony,
    ) -> Testimony {
        let (member, mut gives_way) = (self.plan.member, false);
        loop {
            let claimed = (!gives_way).then(|| self.journal.claim(name, member)).transpose();
            // Without a store the call cannot be recorded either.
            let mark = claimed.unwrap_or_else(|error| {
                let cause = format!("its change to {name:?} could not be recorded: {error}");
                self.objection.get_or_insert(Objection::Irreversible(cause));
                None
            });
            self.end_lease(name);
            let testimony = ask(self);
            let is_kin = |other: &u32| self.origin.iter().any(|origin| origin.kin.contains(other));
            let rival = testimony.claimants().filter(|it| *it != member && is_kin(it)).min();
            if rival.is_none() && !gives_way {
                self.claims.extend(mark.map(|mark| Claim {
                    thread,
                    made_at: Instant::now(),
                    mark,
                }));
                return testimony;
            }
            gives_way = rival.is_some_and(|rival| rival < member);
            let _ = mark.filter(|_| gives_way).map(fs::remove_file);
            std::thread::sleep(RETRY_DELAY);
        }
    }

    /// Withdraws those whose calls have run, as this thread's last one has.
    pub(super) fn withdraw_claims(&mut self, thread: u32) {
        let is_over = |it: &mut Claim| it.thread == thread || it.made_at.elapsed() > CLAIM_AGE_MAX;
        self.claims.extract_if(.., is_over).for_each(|claim| _ = fs::remove_file(claim.mark));
    }
}
