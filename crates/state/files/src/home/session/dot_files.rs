//! The user's dot files, for home's own nodes. Those mount the job's directories if their agent is another user, and
//! could read a public file without the mount.

use std::fs::File;
use std::io;
use std::path::Path;

use causeway_wire::DomainId;
use rustix::fs::{Access, OFlags};

use super::Session;
use crate::descriptors::{link_contents, open_plain, path_of, reopen};
use crate::home::tree::is_public;
use crate::home::{Home, calls};
use crate::protocol::{Answer, Request, Target};

impl Session {
    /// Answers a request that only reads such a file.
    pub(super) fn read_dot_file(
        &mut self,
        home: &Home,
        request: &Request,
    ) -> io::Result<Option<Answer>> {
        let target = match request {
            Request::Open { flags, .. }
                if flags & (libc::O_ACCMODE | libc::O_TRUNC) as u32 != 0 =>
            {
                return Ok(None);
            }
            Request::Stat(target)
            | Request::ReadLink(target)
            | Request::Open { target, .. }
            | Request::Access { target, .. }
            | Request::List { target, .. }
            | Request::GetAttribute { target, .. } => target,
            _ => return Ok(None),
        };
        let Target::Path(path) = target else { return Ok(None) };
        let Some(found) = self.public_dot_file(home, path.as_ref()) else { return Ok(None) };
        match request {
            &Request::Open { handle, .. } => {
                self.link_targets.insert(handle);
                self.files.add(home, handle, reopen(&found, OFlags::RDONLY)?, OFlags::RDONLY)
            }
            Request::Access { mask, .. } if mask & libc::W_OK as u32 != 0 => {
                Err(rustix::io::Errno::ACCESS.into())
            }
            Request::Access { mask, .. } => {
                rustix::fs::access(path_of(&found), Access::from_bits_truncate(*mask))?;
                Ok(Answer::Done)
            }
            Request::ReadLink(_) => {
                Ok(Answer::Bytes(link_contents(&found)?.into_encoded_bytes().into()))
            }
            Request::List { position, .. } => calls::list(&found, *position),
            Request::GetAttribute { name, .. } => calls::get_attribute(&found, name.clone()),
            _ => calls::stat(&found).map(Answer::Stat),
        }
        .map(Some)
    }

    fn public_dot_file(&self, home: &Home, path: &Path) -> Option<File> {
        let is_at_home = self.id.is_some_and(|(node, _)| node.domain() == DomainId::HOME);
        let is_dotted = is_at_home && home.tree.holds(path) && home.tree.is_private(path);
        if !is_dotted || home.tree.is_secret(path) || path.iter().any(causeway_undo::is_store) {
            return None;
        }
        open_plain(path).ok().filter(|found| found.metadata().is_ok_and(|it| is_public(path, &it)))
    }
}
