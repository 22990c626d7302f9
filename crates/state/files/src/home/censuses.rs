//! Takes the census of a directory, once for all the mounts that ask at about the same time. A large directory
//! on this host's own disk is read only once, since the kernel reports each change of its names.

mod following;

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use following::{Changes, Following};
use rustix::fs::{Dir, OFlags};

use super::calls;
use crate::census::{Census, Family, hash};
use crate::descriptors::reopen;
use crate::protocol::Stat;

/// What all mounts together may be sent for one look each, and then in each `SENDING_PERIOD`. It is 8 MiB.
const NAMES_SENT_MAX: usize = 1 << 21;
const SENDING_PERIOD: Duration = Duration::from_secs(1);

/// Reading a larger directory again and again would take longer than the round trips that it saves.
const NAMES_READ_MAX: usize = 200_000;
/// A directory with fewer names is read about as fast as its changes are.
const NAMES_FOLLOWED_MIN: usize = 200;
/// For the console's memory.
const NAMES_FOLLOWED_MAX: usize = 2_000_000;

const DIRECTORIES_MAX: usize = 64;

#[derive(Default)]
pub struct Censuses {
    listings: Mutex<HashMap<u64, Arc<Mutex<Option<Listing>>>>>,
    changes: Arc<Changes>,
}

/// One mount's share of the names that may be sent. Each of its ranks may ask for a census behind every new file.
#[derive(Default)]
pub struct Allowance {
    /// When it will be whole again.
    renewed: Option<Instant>,
}

impl Allowance {
    fn left(&self, mounts: usize, now: Instant) -> usize {
        let spent = self.renewed.map_or(Duration::ZERO, |renewed| renewed - now);
        let share = SENDING_PERIOD.saturating_sub(spent).div_duration_f64(SENDING_PERIOD);
        (share * (NAMES_SENT_MAX / mounts) as f64) as usize
    }

    fn spend(&mut self, names: usize, mounts: usize, now: Instant) {
        let time = SENDING_PERIOD.mul_f64((names * mounts) as f64 / NAMES_SENT_MAX as f64);
        self.renewed = Some(self.renewed.map_or(now, |renewed| renewed.max(now)) + time);
    }
}

struct Listing {
    begun: Instant,
    /// The directory at that time, if any later change must alter its times.
    settled: Option<Stat>,
    /// Absent if there were too many.
    names: Option<Names>,
    following: Option<Following>,
}

/// Each name's hash, which is long enough that removing one removes no other.
#[derive(Default)]
struct Names {
    by_family: HashMap<Family, HashSet<u64>>,
    count: usize,
}

impl Censuses {
    /// The directory's names, or at least all of this one's family.
    pub fn take(
        &self,
        directory: &File,
        name: &OsStr,
        (allowance, mounts): (&mut Allowance, usize),
    ) -> io::Result<Option<Census>> {
        let (asked, stat) = (Instant::now(), calls::stat(directory)?);
        let place = {
            let mut all = self.listings.lock().unwrap();
            if all.len() >= DIRECTORIES_MAX && !all.contains_key(&stat.number()) {
                all.clear();
            }
            all.entry(stat.number()).or_default().clone()
        };
        let mut place = place.lock().unwrap();
        let is_current = place.as_mut().is_some_and(|it| it.catch_up(directory, &stat, asked));
        let listing = match place.take() {
            Some(listing) if is_current => place.insert(listing),
            Some(old) if old.is_worth_following() => {
                drop(old);
                place.insert(Listing::of(directory, self.changes.follow(directory))?)
            }
            _ => place.insert(Listing::of(directory, None)?),
        };
        let names_max = allowance.left(mounts, asked);
        let census = listing.names.as_ref().and_then(|names| names.census(name, names_max));
        Ok(census.inspect(|census| allowance.spend(census.names.len(), mounts, asked)))
    }
}

impl Listing {
    fn of(directory: &File, following: Option<Following>) -> io::Result<Self> {
        let begun = Instant::now();
        let settled = Some(calls::stat(directory)?).filter(Stat::has_settled);
        let most =
            if Changes::are_reported(directory) { NAMES_FOLLOWED_MAX } else { NAMES_READ_MAX };
        let mut names = Names::default();
        for entry in Dir::new(reopen(directory, OFlags::RDONLY | OFlags::DIRECTORY)?)?.take(most) {
            names.set(OsStr::from_bytes(entry?.file_name().to_bytes()), true);
        }
        let names = (names.count < most).then_some(names);
        Ok(Self { begun, settled, following: following.filter(|_| names.is_some()), names })
    }

    fn is_worth_following(&self) -> bool {
        self.names.as_ref().is_some_and(|names| names.count >= NAMES_FOLLOWED_MIN)
    }

    /// Says whether it now has every name that the directory had when it was `asked` for.
    fn catch_up(&mut self, directory: &File, stat: &Stat, asked: Instant) -> bool {
        let Some(names) = &mut self.names else { return true };
        match &self.following {
            Some(following) => following.take_changes(directory).is_some_and(|changes| {
                changes.iter().for_each(|(name, exists)| names.set(name, *exists));
                names.count < NAMES_FOLLOWED_MAX
            }),
            None => {
                self.begun > asked
                    || self.settled.is_some_and(|then| then.version() == stat.version())
            }
        }
    }
}

impl Names {
    fn set(&mut self, name: &OsStr, exists: bool) {
        let family = Family::of(name);
        let names = self.by_family.entry(family).or_default();
        match exists {
            true => self.count += usize::from(names.insert(hash(name))),
            false => self.count -= usize::from(names.remove(&hash(name))),
        }
        if names.is_empty() {
            self.by_family.remove(&family);
        }
    }

    fn census(&self, name: &OsStr, names_max: usize) -> Option<Census> {
        // The other half is left for families.
        let family = (self.count > names_max / 2).then(|| Family::of(name));
        let chosen = match family {
            Some(family) => Vec::from_iter(self.by_family.get(&family)),
            None => Vec::from_iter(self.by_family.values()),
        };
        let fits = chosen.iter().map(|names| names.len()).sum::<usize>() <= names_max;
        let names = chosen.into_iter().flatten().map(|&hash| hash as u32);
        fits.then(|| Census { family, names: names.collect() })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::census::fingerprint;

    #[test]
    fn a_mount_that_keeps_asking_gets_only_a_family() {
        const MOUNTS: usize = NAMES_SENT_MAX / 1000;
        let mut names = Names::default();
        (0..400).for_each(|rank| names.set(format!("tile.{rank}").as_ref(), true));
        let (mut allowance, now) = (Allowance::default(), Instant::now());
        let mut ask = |now| {
            let census = names.census("ice.7".as_ref(), allowance.left(MOUNTS, now)).unwrap();
            allowance.spend(census.names.len(), MOUNTS, now);
            census.names.len()
        };
        assert_eq!([now, now, now, now + SENDING_PERIOD].map(&mut ask), [400, 1, 1, 400]);
    }

    #[test]
    fn a_large_directory_is_read_twice_and_its_census_stays_exact() {
        const NAMES: usize = 4000;
        let scratch = tempfile::tempdir_in("/dev/shm").unwrap();
        let path = |number: usize| scratch.path().join(format!("tile.{number}"));
        (0..NAMES).for_each(|number| fs::write(path(number), "").unwrap());
        let (directory, censuses) = (File::open(scratch.path()).unwrap(), Censuses::default());
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let mut readings = HashSet::new();
        for turn in 0..200 {
            // One turn makes more changes than the kernel queues.
            for _ in 0..if turn == 100 { 60_000 } else { 20 } {
                let [one, other] = [(); 2].map(|()| path(random.random_range(0..2 * NAMES)));
                let flags = rustix::fs::RenameFlags::EXCHANGE;
                let _ = match random.random_range(0..6) {
                    0 => fs::remove_file(one),
                    1 => fs::rename(one, other),
                    2 => fs::hard_link(one, other),
                    3 => {
                        Ok(_ = rustix::fs::renameat_with(&directory, one, &directory, other, flags))
                    }
                    _ => fs::write(one, ""),
                };
            }
            let census = censuses
                .take(&directory, "a".as_ref(), (&mut Allowance::default(), 1))
                .unwrap()
                .unwrap();
            let listed = fs::read_dir(scratch.path()).unwrap().map(|it| it.unwrap().file_name());
            let listed = listed.chain([".".into(), "..".into()]).map(|name| fingerprint(&name));
            assert_eq!(
                HashSet::<u32>::from_iter(census.names),
                HashSet::from_iter(listed),
                "{turn}"
            );
            let listings = censuses.listings.lock().unwrap();
            readings.extend(listings.values().map(|it| it.lock().unwrap().as_ref().unwrap().begun));
        }
        assert!(readings.len() <= 3, "it was read {} times", readings.len());
    }
}
