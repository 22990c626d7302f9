//! Reads what the consoles of this release and of the last have stored.

use std::io;
use std::ops::RangeInclusive;

use causeway_wire::{PROTOCOL_VERSION, codec, stored};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Those whose ranks this release's daemons can run. The library in an image speaks one for life.
pub const PROTOCOLS: RangeInclusive<u32> = 6..=PROTOCOL_VERSION;

/// The format of the registrars' log in the release of protocol 6.
const LOG_FORMAT_OF_6: u32 = 7;

pub fn decode<T: Serialize + DeserializeOwned>(protocol: u32, bytes: &[u8]) -> io::Result<T> {
    match protocol {
        6 => codec::decode(&stored::upgrade::<T>(LOG_FORMAT_OF_6, bytes)?),
        _ => codec::decode(bytes),
    }
}

#[cfg(test)]
mod tests {
    use causeway_membership::Job;

    use super::*;
    use crate::effects::Effects;
    use crate::kept::directory::State;
    use crate::kept::handover::{Handover, unseal};

    /// The samples are of a real job that had moved and rolled back. They must never be changed.
    #[test]
    fn a_job_that_protocol_6_kept_is_read_whole() {
        let job: Job = decode(6, include_bytes!("samples/record-6")).unwrap();
        let state: State = decode(6, include_bytes!("samples/console-6")).unwrap();
        assert_eq!((&*job.spec().name, job.held_snapshot()), ("j", Some(state.snapshot)));
        assert_eq!(job.recoveries()[0].cause, "east-0 stopped answering");
        assert!(state.input.is_whole && !state.has_run_on);

        let handover: Handover = unseal(include_bytes!("samples/handover-6")).unwrap();
        assert_eq!(handover.job.spec(), job.spec());
        assert_eq!(handover.invocation.stores, state.invocation.stores);
        let effects: Effects = unseal(include_bytes!("samples/effects-6")).unwrap();
        assert!(effects == Effects::default());
    }
}
