//! Stops a moved rank before it takes a System V key for unused that would not be, had it stayed.

use std::fs;
use std::path::Path;

use super::{Guard, Objection};
use crate::agent::Request;

impl Guard {
    /// See [`UNSEEN_KEY`](causeway_checkpoint::temporary::UNSEEN_KEY).
    pub(super) fn judge_key(&mut self, message: &Path, key: u32) -> Result<(), Objection> {
        let Some(origin) = self.parted_origin() else { return Ok(()) };
        let (agent, first_node) = (&self.plan.agent, Box::new(origin.as_ref().clone()));
        let cause = match fs::read(message).unwrap_or_default()[..] {
            [_, 1] if agent.ask(&Request::HasNeighbours(self.plan.member)) => {
                "after a move or rollback had taken ranks of its host out of each other's reach; \
                 start the job with --ranks-per-host 1"
            }
            [kind, _] if agent.ask(&Request::HasKey(first_node, kind, key as i32)) => {
                "of an object on its first node, which a move or a rollback has put out of its \
                 reach; let a rank make that object, or leave the rank where it starts"
            }
            [_, _] => return Ok(()),
            _ => "but its keeper cannot read the question; ask `causeway doctor` on its node",
        };
        Err(Objection::Stop(format!("it used the System V key {key:#x} {cause}")))
    }
}
