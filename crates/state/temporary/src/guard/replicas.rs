//! Lets a rank rename a file onto a name under which a former neighbour has equal bytes, as caches do.
//!
//! The neighbour stays the name's only writer. The rank's file is a replica, which is checked at each use.

use std::path::Path;
use std::time::SystemTime;

use causeway_checkpoint::temporary::Deed;
use causeway_watch::{Intent, Naming};

use super::Guard;
use crate::agent::Request;
use crate::left_behind::Need;
use crate::likeness::{Comparison, open_settled};

impl Guard {
    /// Whether the call finds or leaves here just what `writer` has under the name on another node.
    pub(super) fn uses_replica(
        &mut self,
        call: &Naming,
        (name, need): (&Path, Need),
        writer: u32,
    ) -> bool {
        match call.intent {
            Intent::RenameTo(_) if need == Need::Way => {
                let (draft, roots) = (self.resolve(&call.path, false), &self.plan.directories);
                let is_alike = roots.root_of(&draft) == roots.root_of(name)
                    && self.compare(&draft, name, (&[writer], modified(&draft))).is_some();
                self.replica_of = is_alike.then_some(writer);
                is_alike
            }
            // The writer, or another replica's maker, may have given it a later time.
            Intent::Look => {
                self.is_replica(name) && self.compare(name, name, (&[writer], None)).is_some()
            }
            _ => false,
        }
    }

    fn is_replica(&self, name: &Path) -> bool {
        let record = self.status(name).and_then(|status| self.journal.author(name, &status));
        record.is_some_and(|it| it.deed == Deed::Replicated)
    }

    /// Each writer's file that is like `own` is given the time, if there is one. `own` then takes theirs.
    pub(super) fn compare(
        &self,
        own: &Path,
        name: &Path,
        (writers, modified): (&[u32], Option<SystemTime>),
    ) -> Option<()> {
        let (file, likeness) = open_settled(own)?;
        let mut time = None;
        for &writer in writers {
            let origin = self.origin.clone()?;
            let comparison = Comparison { origin, writer, path: name.into(), likeness, modified };
            time = Some(self.plan.agent.ask::<Option<_>>(&Request::Compare(comparison.into()))?);
        }
        file.set_modified(time?).ok()
    }
}

pub fn modified(name: &Path) -> Option<SystemTime> {
    name.symlink_metadata().ok()?.modified().ok()
}
