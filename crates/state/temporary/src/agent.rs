//! What a keeper asks of its agent, which can reach other nodes and stands outside the rank's namespaces.

use std::ffi::{CStr, OsString};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use causeway_access::{Claimant, Claims, Clash, Grant, Table, TemporaryName};
use causeway_checkpoint::temporary::ACCESS_LISTS;
use causeway_watch::{NewOwner, SignalCall};
use causeway_wire::local::{Shared, TieAnswer};
use causeway_wire::{JobId, codec};
use rustix::io::Errno;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::census::path_of;
use crate::{DiskTopic, Instances, Journal, Origin, Original, Report, Topic};

pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Linux allows no longer value of an extended attribute.
pub(crate) const ATTRIBUTE_BYTES_MAX: usize = 64 << 10;

/// How a keeper reaches its agent.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AgentPlan {
    pub job: JobId,
    pub socket: PathBuf,
    /// Holds the [`Origin`] of the rank's host, if that began here and one of its ranks may have left.
    pub origin: PathBuf,
}

/// How a program names a System V object.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum ObjectName {
    Key(i32),
    Id(i32),
}

/// It follows the job's number.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The answer is an [`Answer`]. With a topic, the rank's first node is asked meanwhile.
    Claim(Application, Option<Box<(Origin, Topic)>>),
    /// The rank's message, as [`ACCESS_LIST`](causeway_checkpoint::temporary::ACCESS_LIST) describes that and the answer.
    AccessList(Vec<u8>, Instances),
    /// The answer says whether this member has a process with this pid, on any node.
    Lives { member: u32, pid: u32 },
    /// The answer is that of [`change_and_read_owner`](causeway_watch::change_and_read_owner), or its error number.
    Owner(OsString, Option<NewOwner>),
    /// The member's copy that this attempt made is about to signal a process. The answer is a
    /// [`TieAnswer`](causeway_wire::local::TieAnswer).
    Signal { member: u32, made_by: u32, shared: Shared },
    /// It is tied to the receiver, which it cannot see. The answer is the call's error number or zero, in one byte.
    Forward { member: u32, made_by: u32, call: SignalCall },
    /// The answer says whether a rank's first node has a process with this pid.
    HasProcess(Box<Origin>, u32),
    /// The answer is that of [`Journal::find_changed`], or nothing if the first node is switched off.
    Originals(Box<Origin>, Vec<Original>),
    /// The answer says whether a rank's first node has a System V object of this kind, which no rank has made.
    HasObject(Box<Origin>, u8, ObjectName),
    /// The answer says whether this member's host has other ranks.
    HasNeighbours(u32),
    /// The answer says whether one of those is on this node, and sees a thread with this id.
    IsNeighboursId { member: u32, id: u32 },
    /// The answer comes once the other nodes of this member's host have the record in their lists. It says whether
    /// this node is the first by number of those that contend for the directory.
    WritesOwnDisk { member: u32, record: Vec<u8> },
    /// The answer is the first node's [`DiskReport`](crate::DiskReport). One that is switched off has nothing.
    OwnDisk(Box<(Origin, DiskTopic)>),
}

/// What a keeper wants of the console's table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Application {
    pub claimant: Claimant,
    /// Names that the rank has made, and that are free again.
    pub freed: Vec<TemporaryName>,
    pub requests: Vec<causeway_access::Request>,
    /// Whether it wants to hear of the claims that it has brought along.
    pub is_first: bool,
}

/// What the table says to that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ruling {
    /// The freed names whose claims have ended.
    pub released: Vec<TemporaryName>,
    pub verdict: Result<Grant, Clash>,
    /// For a first application, see [`Table::uncontested`].
    pub brought: Claims,
}

#[derive(Serialize, Deserialize)]
pub struct Answer {
    pub ruling: Ruling,
    /// Nothing, if the first node was not asked or is switched off.
    pub report: Option<Report>,
}

impl Application {
    /// Nothing, for a process that a move or a rollback has replaced.
    pub fn put_to(mut self, table: &mut Table) -> Option<Ruling> {
        self.freed.retain(|name| table.release(self.claimant, name));
        let (released, mut whole) = (self.freed, Grant::default());
        let brought =
            if self.is_first { table.uncontested(self.claimant) } else { Claims::default() };
        for request in &self.requests {
            match table.decide(self.claimant, request)? {
                Ok(grant) => whole.add(grant),
                Err(clash) => return Some(Ruling { released, verdict: Err(clash), brought }),
            }
        }
        Some(Ruling { released, verdict: Ok(whole), brought })
    }
}

impl AgentPlan {
    /// For a copy that is about to map a file on NFS. False if its host's ranks are on several nodes already.
    pub fn tie_by_mapping(&self, member: u32, made_by: u32) -> bool {
        loop {
            match self.ask(&Request::Signal { member, made_by, shared: Shared::MappingOnNfs }) {
                TieAnswer::Undecided => std::thread::sleep(RETRY_DELAY),
                answer => return answer != TieAnswer::Parted,
            }
        }
    }

    /// For a keeper that is about to make a user namespace, in which it cannot name its user's other groups.
    pub fn appoint_as_deputy(&self) {
        let agent = self.clone();
        causeway_watch::appoint_deputy(Box::new(move |path, new| {
            let answer: Result<_, i32> = agent.ask(&Request::Owner(path.into(), new));
            answer.map_err(io::Error::from_raw_os_error)
        }));
    }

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

/// Answers a [`Request::Owner`].
pub fn serve_owner(path: &Path, new: Option<NewOwner>) -> Result<(u32, u32), i32> {
    let number = |error: io::Error| error.raw_os_error().unwrap_or(Errno::IO.raw_os_error());
    causeway_watch::change_and_read_owner(path, new).map_err(number)
}

impl Journal {
    /// Answers a [`Request::AccessList`].
    pub fn serve_access_list(&self, message: &[u8]) -> Vec<u8> {
        let serve = || {
            let mut parts = message.splitn(3, |&byte| byte == 0);
            let mut next = || parts.next().ok_or(Errno::INVAL);
            let (path, name, value) = (path_of(next()?), next()?, next()?);
            let name = ACCESS_LISTS.into_iter().find(|list| list.to_bytes() == name);
            let name = name.filter(|_| self.layout.root_of(path).is_some()).ok_or(Errno::INVAL)?;
            exchange_attribute(&self.layout.reach(path), name, value)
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
