//! What a keeper asks of its agent, which can reach other nodes and stands outside the rank's namespaces.

use std::ffi::{CStr, OsString};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use causeway_checkpoint::temporary::ACCESS_LISTS;
use causeway_wire::{JobId, NodeId, codec};
use rustix::io::Errno;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::census::path_of;
use crate::{Comparison, Instances, Intention, Journal, Origin, Reading, Removal, Topic};

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Linux allows no longer value of an extended attribute.
const ATTRIBUTE_BYTES_MAX: usize = 64 << 10;

/// How a keeper reaches its agent.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AgentPlan {
    pub job: JobId,
    pub socket: PathBuf,
    /// Holds the [`Origin`] of the ranks that began here, once a rank may have come or gone.
    pub origin: PathBuf,
}

/// It follows the job's number.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The answer is a [`Testimony`](crate::Testimony).
    Inquire(Box<Inquiry>, Intention),
    /// The rank's message, as [`ACCESS_LIST`](causeway_checkpoint::temporary::ACCESS_LIST) describes that and the answer.
    AccessList(Vec<u8>, Instances),
    /// The answer is `()`, once that node has given up its lease on the name.
    Revoke(NodeId, OsString),
    /// Removes a name on the nodes of the rank's kin. The answer says whether any had it.
    Remove(Box<Removal>),
    /// The answer says whether this member has a process on any node.
    Lives(u32),
    /// The answer is that of [`Journal::compare`].
    Compare(Box<Comparison>),
    /// The answer is that of [`Journal::excerpt`].
    Read(Box<Reading>),
    /// The rank has taken a lock that another node may have held. The answer is `()`.
    DoubtFiles,
    /// The rank is about to remove a name, which may be a lock. The answer is `()`.
    Vacate(OsString),
    /// A rollback has restored this copy, and the journal now says which files it has written. The answer is `()`.
    TakenOver { member: u32, made_by: u32 },
}

/// Asks what a rank's origin, and the nodes of its kin, have under a name.
#[derive(Clone, Serialize, Deserialize)]
pub struct Inquiry {
    pub origin: Origin,
    pub topic: Topic,
    /// The member that has written the file which has the name here. While it is here too, no other node matters.
    pub writer: Option<u32>,
    /// Whether it matters what a job script has put on the origin. Otherwise only the kin's nodes are asked.
    pub needs_origin: bool,
    /// Whether only the name itself matters, and not the way to it or what it holds.
    pub may_lease: bool,
    /// Whether to do without the nodes that are cut off, if no notice names the path.
    pub is_urgent: bool,
}

impl AgentPlan {
    /// Waits for an agent that is restarting.
    pub(crate) fn ask<T: DeserializeOwned>(&self, request: &Request) -> T {
        let once = || -> io::Result<T> {
            let mut agent = causeway_wire::socket::connect(&self.socket, &self.socket)?;
            agent.write_all(&codec::frame(&(self.job, request)))?;
            codec::read(&mut agent)
        };
        loop {
            match once() {
                Ok(answer) => return answer,
                Err(_) => std::thread::sleep(RETRY_DELAY),
            }
        }
    }
}

impl Journal {
    /// Answers a [`Request::AccessList`].
    pub fn serve_access_list(&self, message: &[u8]) -> Vec<u8> {
        let serve = || {
            let mut parts = message.splitn(3, |&byte| byte == 0);
            let mut next = || parts.next().ok_or(Errno::INVAL);
            let (path, name, value) = (path_of(next()?), next()?, next()?);
            let name = ACCESS_LISTS.into_iter().find(|list| list.to_bytes() == name);
            let name = name.filter(|_| self.root_of(path).is_some()).ok_or(Errno::INVAL)?;
            exchange_attribute(&self.reach(path), name, value)
        };
        serve().map_or_else(|error| vec![error.raw_os_error() as u8], |it| [vec![0], it].concat())
    }
}

fn exchange_attribute(path: &Path, name: &CStr, new: &[u8]) -> rustix::io::Result<Vec<u8>> {
    if !new.is_empty() {
        rustix::fs::lsetxattr(path, name, new, rustix::fs::XattrFlags::empty())?;
    }
    let mut value = vec![0; ATTRIBUTE_BYTES_MAX];
    let length = rustix::fs::lgetxattr(path, name, &mut value[..])?;
    value.truncate(length);
    Ok(value)
}
