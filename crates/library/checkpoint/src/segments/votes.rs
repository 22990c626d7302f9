//! What the ranks that are copied together settle besides who carries what: when they stopped, and who has written the
//! temporary files that they have open.
//!
//! A rank declares a vote among its holdings: a subject and a number. Its agent answers with the highest number that any
//! of the company has given for that subject.

use super::holdings::{Holding, Role};
use crate::birth::Inode;
use crate::list::List;
use crate::procfs::DELETED;
use crate::shared::clocks::Clocks;
use crate::shared::text::Failure;
use crate::temporary::{self, TemporaryFiles};
use crate::{descriptors, mappings};

/// No file has these devices. With its offset from the machine's, each names one clock.
const CLOCK_DEVICES: [u64; 2] = [u64::MAX, u64::MAX - 1];

const HAS_OPEN: u64 = 0;
const HAS_WRITTEN: u64 = 1;

/// Adds a stopped process's votes to its holdings. One that shares nothing has none, and waits for nobody.
pub fn cast(holdings: &mut List<Holding>, temporary: &TemporaryFiles) -> Result<(), Failure> {
    let segments = holdings.len();
    temporary.outputs().try_for_each(|file| holdings.push(Holding::voting(file, HAS_WRITTEN)))?;
    each_borrowed(temporary, |file, _| {
        let has_carrier = holdings[..segments].iter().any(|holding| holding.segment() == file);
        if has_carrier { Ok(()) } else { holdings.push(Holding::voting(file, HAS_OPEN)) }
    })?;
    if holdings.is_empty() {
        return Ok(());
    }
    let mut readings = clocks().into_iter().zip(Clocks::read().0);
    readings.try_for_each(|(clock, reading)| holdings.push(Holding::voting(clock, reading as u64)))
}

/// The highest number for each subject on which the process has voted, in the order of the subjects.
pub struct Tally(List<(Inode, u64)>);

impl Tally {
    pub fn of(holdings: &[Holding], roles: &[Role]) -> Result<Tally, Failure> {
        let mut results = List::new();
        for (vote, role) in holdings.iter().zip(roles).filter(|(it, _)| it.vote().is_some()) {
            results.push((vote.segment(), role.key))?;
        }
        results.sort_unstable();
        Ok(Tally(results))
    }

    fn result(&self, subject: Inode) -> Option<u64> {
        self.0.binary_search_by_key(&subject, |result| result.0).ok().map(|at| self.0[at].1)
    }

    /// When the last of the ranks stopped that have this one's clocks.
    pub fn stopped_at(&self) -> Option<Clocks> {
        let [monotonic, boottime] = clocks().map(|clock| self.result(clock));
        Some(Clocks([monotonic? as i64, boottime? as i64]))
    }

    /// Makes each file that the process has open or mapped, and that a neighbour has written, its own output too. Whichever
    /// new copy comes first then puts the file in place, and the others find it there.
    pub fn adopt_outputs(&self, temporary: &mut TemporaryFiles) -> Result<(), Failure> {
        let mut has_adopted = false;
        each_borrowed(temporary, |file, path| {
            if self.result(file) != Some(HAS_WRITTEN) {
                return Ok(());
            }
            has_adopted = true;
            temporary::adopt(path)
        })?;
        if has_adopted {
            *temporary = TemporaryFiles::list()?;
        }
        Ok(())
    }
}

fn clocks() -> [Inode; 2] {
    let Clocks(offsets) = Clocks::namespace_offsets();
    [0, 1].map(|at| (CLOCK_DEVICES[at], offsets[at] as u64))
}

/// Visits the temporary files and directories that the process has open, or mapped as shared, and has not written.
fn each_borrowed(
    temporary: &TemporaryFiles,
    mut visit: impl FnMut(Inode, &[u8]) -> Result<(), Failure>,
) -> Result<(), Failure> {
    let is_borrowed = |path: &[u8]| {
        temporary::is_temporary(path) && !path.ends_with(DELETED) && !temporary.has_written(path)
    };
    for descriptor in descriptors::list(&[])?.iter() {
        if let Some(path) = descriptor.path().filter(|path| is_borrowed(path.bytes())) {
            visit(descriptor.inode, path.bytes())?;
        }
    }
    mappings::each(|region| match region.is_shared && is_borrowed(region.name) {
        true => visit(region.inode, region.name),
        false => Ok(()),
    })
}
