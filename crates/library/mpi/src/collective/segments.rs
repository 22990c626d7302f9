//! A very long blocking reduction, as several shorter ones. Each item's bits are the same either way.

use super::call::{Call, Reach};
use crate::{Buffer, Communicator};

/// No shorter vector is cut, so a usual call need not ask how its communicator lies.
const UNCUT_BYTES_MAX: usize = 8 << 20;

/// The calls to make in place of this one, if it is worth cutting. All members cut alike, since they
/// go by the epoch that they have agreed on.
#[inline]
pub(super) fn of(communicator: &Communicator, call: &Call) -> Option<Vec<Call>> {
    let Call::Reduce { reach: reach @ (Reach::All | Reach::One(_)), input, output, reducer } = call
    else {
        return None;
    };
    let bytes = input.as_ref().unwrap_or(output).len();
    if bytes <= UNCUT_BYTES_MAX || communicator.remote.is_some() || reducer.calls_program() {
        return None;
    }
    let preferred =
        communicator.collective.lock().planner(None).hierarchy(communicator).segment_bytes()?;
    let length = preferred.next_multiple_of(reducer.item_bytes);
    let segment = |start: usize| {
        // Only the root of a reduction has an output.
        let part = |all: &Buffer| match all.is_empty() {
            true => Buffer::default(),
            false => all.slice(start, length.min(bytes - start)),
        };
        let (input, output) = (input.as_ref().map(part), part(output));
        Call::Reduce { reach: reach.clone(), input, output, reducer: reducer.clone() }
    };
    (bytes >= 2 * length).then(|| (0..bytes).step_by(length).map(segment).collect())
}
