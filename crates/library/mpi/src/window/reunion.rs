//! Brings the ranks of a shared window back to one node, if a move has parted them.
//!
//! Ranks of one host may be parted while they share nothing, and nothing says that they will until they do.

use std::sync::Arc;
use std::time::Duration;

use crate::{Communicator, Result, collective, runtime};

/// Time in which the ranks stand still for the move is not counted.
const POLL: Duration = Duration::from_millis(100);
const POLLS_A_REQUEST: u32 = 10;
/// Two minutes cover another resize that is being staged. A cut, which refuses every resize, is not counted.
const POLLS_MAX: u32 = 1200;

pub fn own_node(communicator: &Communicator) -> Result<u64> {
    let mut runtime = runtime::lock()?;
    let seat = runtime.endpoint().map().and_then(|map| map.seat(communicator.member()));
    Ok(seat.map_or(0, |seat| seat.node.0.0))
}

fn is_job_cut() -> Result<bool> {
    let mut runtime = runtime::lock()?;
    let endpoint = runtime.endpoint();
    let mut seats = endpoint.map().into_iter().flat_map(|map| map.seats());
    Ok(seats.any(|seat| endpoint.cut().contains(&seat.node.domain())))
}

/// Lets this rank move only with the communicator's others, for as long as `reason` lives.
pub fn tie<T: Send + Sync + 'static>(communicator: &Communicator, reason: &Arc<T>) {
    let others = communicator.local.iter().filter(|&member| member != communicator.member());
    causeway_endpoint::keep_together(others.collect(), Arc::<T>::downgrade(reason));
}

/// Returns when all the ranks are on one node. It is collective.
pub fn await_one_node(communicator: &Arc<Communicator>) -> Result<()> {
    let waiting = Arc::new(());
    tie(communicator, &waiting);
    let mut polls_left = POLLS_MAX;
    for poll in (0..POLLS_A_REQUEST).cycle() {
        let own = [own_node(communicator)?, is_job_cut()?.into()];
        let ranks = collective::allgather_words(communicator, own)?;
        if ranks.iter().all(|&[node, _]| node == own[0]) {
            tie(communicator, communicator);
            return Ok(());
        }
        polls_left -= u32::from(ranks.iter().all(|&[_, is_cut]| is_cut == 0));
        if polls_left == 0 {
            break;
        }
        if communicator.rank == 0 && poll == 0 {
            runtime::lock()?.endpoint().ask_for_reunion();
        }
        std::thread::sleep(POLL);
    }
    Err(error!(
        RmaShared,
        "a move has parted the ranks, and they could not be put on one node again; start the job with \
         --ranks-per-host 1"
    ))
}
