//! Stops a moved rank before it takes a System V object on its first node to be absent.

use std::path::Path;

use causeway_wire::codec;
use causeway_wire::local::Resident;

use super::{Guard, Objection};
use crate::agent::Request;

impl Guard {
    /// See [`UNSEEN_OBJECT`](causeway_checkpoint::temporary::UNSEEN_OBJECT).
    pub(super) fn check_unseen_object(&mut self, message: &Path) -> Result<(), Objection> {
        let object = std::fs::read(message).ok().and_then(|it| codec::decode(&it).ok());
        let (object, name) = match object {
            Some(it @ Resident::SystemVKey(_, key)) => (it, format!("key {key:#x}")),
            Some(it @ Resident::SystemVId(_, id)) => (it, format!("id {id}")),
            _ => {
                return Err(Objection::Stop(
                    "its command began to use System V objects or message queues after a move or \
                     rollback; start the job with --ranks-per-host 1"
                        .into(),
                ));
            }
        };
        let Some(origin) = self.parted_origin() else { return Ok(()) };
        match self.plan.agent.ask(&Request::Has((*origin).clone().into(), object)) {
            false => Ok(()),
            true => Err(Objection::Stop(format!(
                "it used the System V {name}, whose object no rank has made and is on its first node; \
                 let a rank make it, or leave the rank where it starts"
            ))),
        }
    }
}
