//! Reads what the consoles of this release and of earlier ones have stored.

use std::io;
use std::ops::RangeInclusive;

use causeway_wire::{PROTOCOL_VERSION, codec, stored};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Those whose ranks this release's daemons can run. The library in an image speaks one for life.
pub const PROTOCOLS: RangeInclusive<u32> = 7..=PROTOCOL_VERSION;

/// Those that [`decode`] reads. A job of protocol 6 is found by its name only to be refused.
pub const READABLE_PROTOCOLS: RangeInclusive<u32> = 6..=PROTOCOL_VERSION;

/// A console encodes a job as its own release's registrars do in their log.
pub fn decode<T: Serialize + DeserializeOwned>(protocol: u32, bytes: &[u8]) -> io::Result<T> {
    let log_format = match protocol {
        6 => 7,
        7 => 8,
        _ => return codec::decode(bytes),
    };
    codec::decode(&stored::upgrade::<T>(log_format, bytes)?)
}

/// The samples are of real jobs that had moved and rolled back. They must never be changed.
#[cfg(test)]
mod tests {
    use causeway_membership::Job;

    use super::*;
    use crate::kept::directory::State;
    use crate::kept::handover::Handover;

    #[test]
    fn a_job_that_protocol_7_kept_is_read_whole() {
        let job: Job = decode(7, include_bytes!("samples/record-7")).unwrap();
        let state: State = decode(7, include_bytes!("samples/console-7")).unwrap();
        assert_eq!((&*job.spec().name, job.held_snapshot()), ("j", Some(state.snapshot)));
        assert_eq!(job.recoveries()[0].cause, "east-0 stopped answering");
        assert_eq!(job.map().seats().len(), 2);
        assert!(state.input.is_whole && !state.has_run_on);

        let (protocol, handover) = Handover::unseal(include_bytes!("samples/handover-7")).unwrap();
        assert!(protocol == 7 && PROTOCOLS.contains(&protocol));
        assert_eq!(handover.job.spec(), job.spec());
        assert_eq!(handover.invocation.stores, state.invocation.stores);
    }

    #[test]
    fn a_job_that_protocol_6_kept_is_known_by_its_name_and_does_not_run() {
        let (protocol, handover) = Handover::unseal(include_bytes!("samples/handover-6")).unwrap();
        assert_eq!((protocol, &*handover.job.spec().name), (6, "j"));
        assert!(!PROTOCOLS.contains(&protocol));
    }
}
