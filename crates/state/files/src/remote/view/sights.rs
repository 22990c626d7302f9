//! Home's answers about paths, kept so that starting a program costs a round trip and not hundreds.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use causeway_fence::{Horizon, Stamp};
use causeway_program_store::is_library;

use crate::remote::knowledge::Asked;
use crate::sight::{Sight, is_fixed, is_system};

/// With the kernel's own share, a change at home reaches a rank within a second.
const TRUST_TIME: Duration = Duration::from_millis(900);

/// How long code that was fetched for a rank is kept for its restorer. Its image may take minutes.
const HOLD_TIME: Duration = Duration::from_secs(600);

/// A path that has gone unused for this long is not renewed along with others.
const IDLE_TIME: Duration = Duration::from_secs(600);

/// The same, where only a message has put it in doubt. That may happen at every step of a model.
const BUSY_TIME: Duration = Duration::from_secs(2);

/// The folders for particular processors that glibc's loader tries in each directory of a search path.
const LOADER_FOLDERS: [&str; 6] =
    ["avx512_1", "glibc-hwcaps", "haswell", "tls", "x86_64", "xeon_phi"];

#[derive(Default)]
pub struct Sights {
    known: HashMap<PathBuf, Known>,
    /// When home last said so. An answer that was on its way then may be from before the change.
    changed: HashMap<PathBuf, Stamp>,
}

struct Known {
    sight: Sight,
    /// Whether a rank at home could change it, and then tell a rank here.
    is_alterable: bool,
    /// Home has told of a change to it.
    is_outdated: bool,
    asked: Asked,
    used: Instant,
    /// When it last went along with another path's question, unless that has been answered.
    renewing: Option<Instant>,
    held: Option<(Sight, Instant)>,
}

/// Whether this is one of the many places in which a shell or the loader tries a name.
fn is_searched(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default();
    let is_command =
        path.parent().is_some_and(|folder| folder.ends_with("bin") || folder.ends_with("sbin"));
    is_library(path) || is_command || LOADER_FOLDERS.iter().any(|folder| name == *folder)
}

impl Known {
    fn is_fresh(&self, path: &Path, now: Instant) -> bool {
        !self.is_outdated && (is_fixed(path) || now - self.asked.time < TRUST_TIME)
    }

    fn is_current(&self, path: &Path, horizon: Horizon, now: Instant) -> bool {
        let is_doubted = self.is_alterable && !horizon.admits(self.asked.stamp);
        horizon.is_lenient || self.is_fresh(path, now) && (is_fixed(path) || !is_doubted)
    }

    /// Another user's program may make a file that a rank then announces. Nobody waits so for code.
    fn shows_absence(&self, path: &Path, horizon: Horizon, now: Instant) -> bool {
        let is_awaited = !is_system(path) && !is_searched(path);
        self.is_current(path, horizon, now) && (!is_awaited || horizon.admits(self.asked.stamp))
    }
}

impl Sights {
    pub fn learn(&mut self, path: PathBuf, sight: Sight, is_alterable: bool, asked: Asked) {
        let (used, held) =
            self.known.remove(&path).map_or((asked.time, None), |known| (known.used, known.held));
        let is_outdated = self.changed.get(&path).is_some_and(|&told| told > asked.stamp);
        let known = Known { sight, is_alterable, is_outdated, asked, used, renewing: None, held };
        self.known.insert(path, known);
    }

    pub fn outdate(&mut self, path: PathBuf, told: Stamp) {
        self.known.get_mut(&path).into_iter().for_each(|known| known.is_outdated = true);
        self.changed.insert(path, told);
    }

    pub fn forget(&mut self, path: &Path) {
        self.known.remove(path);
    }

    pub fn is_alterable(&self, path: &Path) -> bool {
        self.known.get(path).is_some_and(|known| known.is_alterable)
    }

    /// Keeps what is known of a path, and of the way to it, whatever is learnt later.
    pub fn hold(&mut self, path: &Path) {
        for place in path.ancestors() {
            if let Some(known) = self.known.get_mut(place) {
                known.held = Some((known.sight.clone(), Instant::now()));
            }
        }
    }

    pub fn held(&self, path: &Path) -> Option<Sight> {
        let (sight, since) = self.known.get(path)?.held.as_ref()?;
        (since.elapsed() < HOLD_TIME).then(|| sight.clone())
    }

    pub fn recall(&mut self, path: &Path, horizon: Horizon, now: Instant) -> Option<Sight> {
        if let Some(known) = self.known.get_mut(path) {
            known.used = now;
            let is_good = match known.sight {
                Sight::Error(libc::ENOENT | libc::EACCES) => {
                    known.shows_absence(path, horizon, now)
                }
                Sight::Error(_) => false,
                Sight::Withheld => is_system(path) && !known.is_outdated,
                _ => known.is_current(path, horizon, now),
            };
            return is_good.then(|| known.sight.clone());
        }
        let folder = self.known.get_mut(path.parent()?)?;
        folder.used = now;
        let Sight::Directory { names: Some(names), .. } = &folder.sight else { return None };
        (folder.shows_absence(path, horizon, now) && !names.may_hold(path.file_name()?))
            .then_some(Sight::Error(libc::ENOENT))
    }

    /// What to ask for along with a path that could not be recalled: whatever is likely to be wanted next.
    /// A rank looks at all of its libraries at once, so those that are already being asked for are left out.
    pub fn companions(&mut self, path: &Path, horizon: Horizon, now: Instant) -> Vec<PathBuf> {
        let is_code =
            self.known.get(path).is_some_and(|known| matches!(known.sight, Sight::Code(..)));
        let starts_program = is_code || is_searched(path);
        let is_due = |(place, known): &(&PathBuf, &mut Known)| {
            let is_related = starts_program || place.starts_with(path);
            let idle_time = if known.is_fresh(place, now) { BUSY_TIME } else { IDLE_TIME };
            let is_asked_for = known.renewing.is_some_and(|since| now - since < TRUST_TIME);
            is_related
                && !is_asked_for
                && !known.is_current(place, horizon, now)
                && now - known.used < idle_time
        };
        let mut due = Vec::new();
        for (place, known) in self.known.iter_mut().filter(is_due) {
            known.renewing = Some(now);
            due.push(place.clone());
        }
        due.extend(
            path.parent().filter(|folder| !self.known.contains_key(*folder)).map(PathBuf::from),
        );
        due
    }
}

#[cfg(test)]
mod tests {
    use causeway_fence::Fence;

    use super::*;
    use crate::remote::replies::waypoint;
    use crate::sight::NameSet;

    #[test]
    fn news_ends_the_absence_of_data_and_all_that_a_rank_could_change() {
        let directory = tempfile::tempdir().unwrap();
        let fence = Fence::create(&directory.path().join("fence")).unwrap();
        let (mut sights, asked) = (Sights::default(), Asked::now(&fence));
        let names = Some(NameSet::of(["there".into()].into_iter()));
        let stat = waypoint("/".as_ref());
        let folder = Sight::Directory { stat, is_target: false, names, listing: None };
        sights.learn("/opt".into(), folder.clone(), false, asked);
        sights.learn("/mine".into(), folder, true, asked);
        let now = asked.time;
        let mut knows =
            |path: &str, now| sights.recall(path.as_ref(), fence.horizon(None), now).is_some();
        assert!(knows("/opt/flag", now) && !knows("/opt/there", now) && knows("/mine", now));
        fence.hear();
        assert!(!knows("/opt/flag", now) && knows("/opt/libx.so.1", now) && knows("/opt", now));
        assert!(!knows("/mine", now) && !knows("/mine/libx.so.1", now));
        assert!(!knows("/opt/libx.so.1", now + TRUST_TIME));
    }
}
