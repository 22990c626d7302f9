//! Stops a moved rank before it takes a System V key or id for unused that would not be, had it stayed.

use std::fs;
use std::path::Path;

use super::{Guard, Objection};
use crate::agent::{ObjectName, Request};

impl Guard {
    /// See [`UNSEEN_KEY`](causeway_checkpoint::temporary::UNSEEN_KEY).
    pub(super) fn judge_key(&mut self, message: &Path, token: u32) -> Result<(), Objection> {
        let message = fs::read(message).unwrap_or_default();
        let (name, shown) = match &message[..] {
            [_, 3, cause @ ..] => {
                return Err(Objection::Stop(String::from_utf8_lossy(cause).into()));
            }
            [_, 2] => (ObjectName::Id(token as i32), format!("id {token}")),
            _ => (ObjectName::Key(token as i32), format!("key {token:#x}")),
        };
        let Some(origin) = self.parted_origin() else { return Ok(()) };
        let (agent, first_node) = (&self.plan.agent, Box::new(origin.as_ref().clone()));
        let cause = match message[..] {
            [_, 1] if agent.ask(&Request::HasNeighbours(self.plan.member)) => {
                "after a move or rollback had taken ranks of its host out of each other's reach; \
                 start the job with --ranks-per-host 1"
            }
            [kind, _] if agent.ask(&Request::HasObject(first_node, kind, name)) => {
                "of an object on its first node, which a move or a rollback has put out of its \
                 reach; let a rank make that object, or leave the rank where it starts"
            }
            [_, _] => return Ok(()),
            _ => "but its keeper cannot read the question; ask `causeway doctor` on its node",
        };
        Err(Objection::Stop(format!("it used the System V {shown} {cause}")))
    }
}
