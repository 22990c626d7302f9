//! The calls behind `include/causeway.h`, for programs that hand their state over at a join or leave.

use causeway_mpi::{UNDEFINED, communicator, elastic, returned};

use crate::argument::{Comm, Out, items};

calls! {

    fn MPIX_Causeway_pending[no_fortran](flag: Out<Logical>, new_size: Out<i32>, new_ranks: Out<i32>) {
        let (flag, new_size) = (flag.checked()?, new_size.checked()?);
        let pending = elastic::pending();
        flag.set(matches!(pending, Ok(Some(_))).into())?;
        let Some(pending) = pending? else { return Ok(()) };
        new_size.set(pending.new_size as i32)?;
        let ranks = pending.new_ranks.iter().map(|rank| rank.map_or(UNDEFINED, |rank| rank as i32));
        new_ranks.checked().map_or(Ok(()), |array| array.fill(ranks))
    }

    fn MPIX_Causeway_adopt[no_fortran](adopted: Out<Logical>) {
        adopted.checked()?.set(elastic::adopt_pending()?.into())?;
        crate::leaving::exit_if_left();
        Ok(())
    }

    fn MPIX_Causeway_is_joiner[no_fortran](flag: Out<Logical>) {
        flag.set(communicator::get(communicator::WORLD)?.check_admitted().is_err().into())
    }

    fn MPIX_Causeway_epoch[no_fortran](comm: Comm, epoch: Out<i32>) on comm {
        epoch.set(comm.get()?.collective.epoch().0 as i32)
    }

    fn MPIX_Causeway_returned[no_fortran](flag: Out<Logical>, comm: Out<Comm>, tag: Out<Tag>, bytes: Out<i32>, payload: Out<u8>, room: i32) {
        let room = items(room)?;
        returned::collect(|message| {
            flag.set(message.is_some().into())?;
            let Some(message) = message else { return Ok(false) };
            comm.set(Comm(message.communicator))?;
            tag.set(message.tag)?;
            bytes.set_number(message.payload.len())?;
            let fits = message.payload.len() <= room;
            payload.fill(message.payload.iter().copied().take(room)).map(|()| fits)
        })
    }
}
