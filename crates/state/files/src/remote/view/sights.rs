//! Home's answers about paths, kept so that starting a program costs a round trip and not hundreds.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use causeway_fence::{Fence, Stamp};
use causeway_program_store::is_library;

use crate::sight::{Sight, is_system};

/// With the kernel's own share, a change at home reaches a rank within a second.
const TRUST_TIME: Duration = Duration::from_millis(900);

/// How long code that was fetched for a rank stays as the rank was promised. Its image may take minutes.
const HOLD_TIME: Duration = Duration::from_secs(600);

/// A path that has gone unused for this long is not renewed along with others.
const IDLE_TIME: Duration = Duration::from_secs(600);

/// The folders for particular processors that glibc's loader tries in each directory of a search path.
const LOADER_FOLDERS: [&str; 6] =
    ["avx512_1", "glibc-hwcaps", "haswell", "tls", "x86_64", "xeon_phi"];

#[derive(Default)]
pub struct Sights(HashMap<PathBuf, Known>);

struct Known {
    sight: Sight,
    asked: (Instant, Stamp),
    used: Instant,
    held: Option<Instant>,
}

/// Whether this is one of the many places in which a shell or the loader tries a name.
fn is_searched(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default();
    let is_command =
        path.parent().is_some_and(|folder| folder.ends_with("bin") || folder.ends_with("sbin"));
    is_library(path) || is_command || LOADER_FOLDERS.iter().any(|folder| name == *folder)
}

impl Known {
    /// A job keeps the system's files as it first saw them.
    fn is_fresh(&self, path: &Path, now: Instant) -> bool {
        is_system(path) || path == "/usr" || now - self.asked.0 < TRUST_TIME
    }

    fn is_held(&self, now: Instant) -> bool {
        self.held.is_some_and(|since| now - since < HOLD_TIME)
    }
}

impl Sights {
    pub fn learn(&mut self, path: PathBuf, sight: Sight, asked: (Instant, Stamp)) {
        let (used, held) =
            self.0.get(&path).map_or((asked.0, None), |known| (known.used, known.held));
        self.0.insert(path, Known { sight, asked, used, held });
    }

    pub fn forget(&mut self, path: &Path) {
        self.0.remove(path);
    }

    pub fn hold(&mut self, path: &Path, now: Instant) {
        for place in path.ancestors() {
            self.0.get_mut(place).into_iter().for_each(|known| known.held = Some(now));
        }
    }

    pub fn recall(&mut self, path: &Path, fence: &Fence, now: Instant) -> Option<Sight> {
        // Another rank may have made the file and then told this one. Nobody waits so for code.
        let shows_absence = |known: &Known| {
            let is_current =
                is_system(path) || is_searched(path) || fence.is_current(known.asked.1);
            known.is_fresh(path, now) && is_current
        };
        if let Some(known) = self.0.get_mut(path) {
            known.used = now;
            let is_good = match known.sight {
                Sight::Error(_) => shows_absence(known),
                Sight::Withheld => is_system(path),
                _ => known.is_fresh(path, now) || known.is_held(now),
            };
            return is_good.then(|| known.sight.clone());
        }
        let folder = self.0.get_mut(path.parent()?)?;
        folder.used = now;
        let Sight::Directory { names: Some(names), .. } = &folder.sight else { return None };
        (shows_absence(folder) && !names.may_hold(path.file_name()?))
            .then_some(Sight::Error(libc::ENOENT))
    }

    /// What to ask for along with a path that could not be recalled: whatever is likely to be wanted next.
    pub fn companions(&self, path: &Path, now: Instant) -> Vec<PathBuf> {
        let is_code = self.0.get(path).is_some_and(|known| matches!(known.sight, Sight::Code(..)));
        let starts_program = is_code || is_searched(path);
        let is_due = |(place, known): &(&PathBuf, &Known)| {
            let is_related = starts_program || place.starts_with(path);
            is_related && !known.is_fresh(place, now) && now - known.used < IDLE_TIME
        };
        let mut due: Vec<_> =
            self.0.iter().filter(is_due).map(|(place, _)| place.clone()).collect();
        due.extend(path.parent().filter(|folder| !self.0.contains_key(*folder)).map(PathBuf::from));
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::remote::replies::waypoint;
    use crate::sight::NameSet;

    #[test]
    fn news_from_another_node_ends_the_absence_of_data_but_not_of_code() {
        let directory = tempfile::tempdir().unwrap();
        let (fence, now) =
            (Fence::create(&directory.path().join("fence")).unwrap(), Instant::now());
        let mut sights = Sights::default();
        let names = Some(NameSet::of(["there".into()].into_iter()));
        let folder = Sight::Directory {
            stat: waypoint("/".as_ref()),
            is_target: false,
            names,
            listing: None,
        };
        sights.learn("/opt".into(), folder, (now, fence.stamp()));
        let mut is_absent = |path: &str, now| sights.recall(path.as_ref(), &fence, now).is_some();
        assert!(is_absent("/opt/flag", now) && !is_absent("/opt/there", now));
        fence.hear();
        assert!(!is_absent("/opt/flag", now) && is_absent("/opt/libx.so.1", now));
        assert!(!is_absent("/opt/libx.so.1", now + TRUST_TIME));
    }
}
