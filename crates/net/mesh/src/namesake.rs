//! Two machines whose agents have one name would both run that node's ranks. A relay keeps the one
//! that it has for as long as that answers, and the other gives up.

use std::time::Duration;

use anyhow::ensure;
use causeway_forward::Relation;
use causeway_transport::handshake::Peer;
use causeway_wire::Role;

use crate::host::Host;

/// An agent that runs speaks to each relay every second.
const ANSWERING: Duration = Duration::from_secs(2);

/// An agent that has restarted is refused only until its last life has fallen silent.
const REFUSED_TIME_MAX: Duration = Duration::from_secs(5);

const REFUSAL: &str = "another agent of this name answers";

/// Whether a relay may take an agent's greeting.
pub fn check(host: &Host, peer: &Peer) -> anyhow::Result<()> {
    let hop = host
        .hop(peer.id)
        .filter(|hop| hop.relation == Relation::Member && peer.id.role() == Role::Agent);
    let Some((hop, known)) = hop.as_ref().and_then(|hop| Some((hop, hop.peer.get()?))) else {
        return Ok(());
    };
    let answers = host.inspect_hop(hop, |hop| hop.silence(host.now()) < ANSWERING) == Some(true);
    let is_another = known.greeting.incarnation != peer.greeting.incarnation;
    ensure!(!(answers && is_another), "{REFUSAL}, from {}", known.address.ip());
    Ok(())
}

/// Since when one relay has refused this host for its name.
#[derive(Default)]
pub struct Refusals(Option<Duration>);

impl Refusals {
    /// Takes the cause for which a dial failed.
    pub fn note(&mut self, host: &Host, cause: &str) {
        let now = host.now();
        self.0 = cause.contains(REFUSAL).then(|| self.0.unwrap_or(now));
        if self.0.is_some_and(|since| now > since + REFUSED_TIME_MAX) {
            host.name_clash.send_replace(Some(cause.into()));
        }
    }
}
