//! Looking a name up for a mount, with all that lets it answer the next calls itself.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{Access, OFlags};
use rustix::io::Errno;

use super::Session;
use crate::census::CensusWish;
use crate::descriptors::{path_of, reopen};
use crate::home::undoing::Admission;
use crate::home::{Home, calls, nfs};
use crate::protocol::{Answer, Handle, Request, Sighting, Stat, Target};

/// With fewer free inodes than this, a mount waits for each file that it makes.
const FREE_FILES_MIN: u64 = 10_000;

impl Session {
    pub(super) fn sight(
        &mut self,
        home: &Home,
        admission: &Admission,
        path: &OsStr,
        census: CensusWish,
        (hold, must_hold): (Handle, bool),
    ) -> io::Result<Sighting> {
        let target = Target::Path(path.into());
        let found = self.run(home, admission, Request::Stat(target.clone())).and_then(|answer| {
            let Answer::Stat(stat) = answer else { return Err(Errno::IO.into()) };
            if stat.is_regular() && !home.tree.is_private(path.as_ref()) {
                self.hold(home, &target, hold, must_hold)
            } else {
                Ok((stat, false))
            }
        });
        let (file, is_held) = match found {
            Ok((stat, is_held)) => (Some(stat), is_held),
            Err(error) if error.kind() == io::ErrorKind::NotFound => (None, false),
            Err(error) => return Err(error),
        };
        let wants_census =
            census == CensusWish::Always || census == CensusWish::IfFree && file.is_none();
        let prospects = self.prospects(home, path.as_ref(), wants_census);
        Ok(Sighting { file, is_held, ..prospects.unwrap_or_default() })
    }

    /// Describes a file, and says whether it has been kept under the handle `hold`.
    ///
    /// One that is removed meanwhile keeps its space, and on NFS a hidden name that is in the way of `rmdir`.
    pub(super) fn hold(
        &mut self,
        home: &Home,
        target: &Target,
        hold: Handle,
        must_hold: bool,
    ) -> io::Result<(Stat, bool)> {
        let outside = self.link_target(home, target)?;
        let is_outside = outside.is_some();
        let found =
            outside.map_or_else(|| self.files.find(home, target), |found| Ok(found.into()))?;
        let stat = calls::stat(&found)?;
        let is_cheap = || {
            stat.size < home.rooms.share(&found, stat.device, 0)
                && !nfs::holds(&found)
                && home.budget.take_if_plenty()
        };
        if !stat.is_regular() || !(must_hold && home.budget.take() || is_cheap()) {
            return Ok((stat, false));
        }
        let held = Arc::new(reopen(&found, OFlags::PATH)?);
        self.files.held.insert(hold, home.pool.join(stat.number(), held, OFlags::PATH)?);
        self.link_targets.extend(is_outside.then_some(hold));
        Ok((stat, true))
    }

    /// What holds for all the names of a directory.
    fn prospects(&mut self, home: &Home, path: &Path, wants_census: bool) -> io::Result<Sighting> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(Errno::INVAL)?;
        let directory: &File = &*self.files.find(home, &Target::Path(parent.into()))?;
        let metadata = directory.metadata()?;
        let room = home.rooms.share(directory, metadata.dev(), 0);
        // In a sticky directory, a rename can fail for the owner of the file that it would replace.
        let is_plain = metadata.mode() & libc::S_ISVTX == 0;
        let may_change =
            rustix::fs::access(path_of(directory), Access::WRITE_OK | Access::EXEC_OK).is_ok();
        let has_inodes = home.rooms.free_files(metadata.dev()) >= FREE_FILES_MIN;
        let allowance = (&mut self.census_allowance, home.rooms.mounts());
        let census = wants_census.then(|| home.censuses.take(directory, name, allowance));
        Ok(Sighting {
            writable_device: (is_plain && may_change && has_inodes).then_some(metadata.dev()),
            new_group: Stat::from(&metadata).group.filter(|_| metadata.mode() & libc::S_ISGID != 0),
            room: Some((metadata.dev(), room)),
            census: census.and_then(Result::ok).flatten(),
            ..Sighting::default()
        })
    }
}
