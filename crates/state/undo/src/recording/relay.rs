//! A home node that has all of the job's directories from the console reaches no store. What its ranks ask about other
//! files goes through one of those mounts, and the console notes its own answer.

use std::collections::HashMap;
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};

use causeway_access::Question;
use causeway_access::system::is_software;
use causeway_watch::Call;
use causeway_wire::codec;
use rustix::fs::XattrFlags;
use serde::{Deserialize, Serialize};

use crate::base::looks::Seen;
use crate::base::record::NameId;
use crate::base::scope::UndoScope;
use crate::recording::answers::{Glance, REMEMBERED_MAX, glance, glance_at_name};
use crate::recording::walk::walk;

#[derive(Serialize, Deserialize)]
pub struct RelayedNote {
    pub name: OsString,
    pub question: Question,
    pub seen: Seen,
    pub detail: Glance,
}

impl RelayedNote {
    /// A mount takes one as the value of this.
    pub const ATTRIBUTE: &str = "system.causeway.asked";
}

pub struct Relay {
    mount: PathBuf,
    scope: UndoScope,
    sent: HashMap<(NameId, Question, Seen), Glance>,
}

impl Relay {
    pub fn new(mount: PathBuf, scope: UndoScope) -> Self {
        Self { mount, scope, sent: HashMap::new() }
    }

    /// For a snapshot.
    pub fn forget(&mut self) {
        self.sent.clear();
    }

    pub fn before(&mut self, call: &Call) -> io::Result<()> {
        match call {
            Call::Name(naming) => walk(naming).iter().try_for_each(|step| {
                self.send(
                    &step.name,
                    step.question,
                    Seen::Unknown,
                    glance_at_name(step.found.as_ref()),
                )
            }),
            Call::List(directory) => directory.name().map_or(Ok(()), |name| {
                self.send(&name, Question::Contents, Seen::Listed, Some(glance(directory)))
            }),
            _ => Ok(()),
        }
    }

    fn send(
        &mut self,
        name: &Path,
        question: Question,
        seen: Seen,
        detail: Glance,
    ) -> io::Result<()> {
        if self.sent.len() >= REMEMBERED_MAX {
            self.forget();
        }
        if !self.scope.may_be_input(name)
            || is_software(name)
            || self.sent.insert((NameId::of(name), question, seen), detail) == Some(detail)
        {
            return Ok(());
        }
        let note = codec::encode(&RelayedNote { name: name.into(), question, seen, detail });
        Ok(rustix::fs::setxattr(&self.mount, RelayedNote::ATTRIBUTE, &note, XattrFlags::empty())?)
    }
}
