//! Reduction operations.

use std::sync::Arc;

use causeway_mpi::op::{self, Reducer};

use crate::argument::{Address, Out, Type, length};

calls! {
    fn Op_create[c](
        function: Option<extern "C" fn(usize, usize, &mut Count, &mut i32)>, commutes: i32, handle: Out<i32>,
    ) {
        let function = function.ok_or_else(|| error!(Arg, "the function is null"))?;
        let apply = move |left: usize, right: usize, count: usize, extent: i64, datatype: i32| {
            for first in (0..count).step_by(Count::MAX as usize) {
                let mut items = (count - first).min(Count::MAX as usize) as Count;
                let offset = first.wrapping_mul(extent as usize);
                function(left.wrapping_add(offset), right.wrapping_add(offset), &mut items, &mut { datatype });
            }
        };
        handle.checked()?.set(op::create(Arc::new(apply), commutes != 0))
    }

    fn Op_free(handle: Out<i32>) {
        op::free(handle.get()?)?;
        handle.set(op::NULL)
    }

    fn Op_commutative(handle: i32, commutes: Out<i32>) {
        commutes.set(op::commutes(handle)?.into())
    }

    fn Reduce_local[c](left: Address, right: Address, count: Count, datatype: Type, op: i32) {
        let (reducer, addresses) = (Reducer::new(op, datatype.0)?, [left.value(), right.value()]);
        let (left, right) = (left.buffer(count, datatype)?, right.buffer(count, datatype)?);
        ensure!(left.is_empty() || addresses[0] != addresses[1], Buffer, "the two buffers are the same");
        reducer.combine_in_program(&left, &right, addresses, length(count)?);
        Ok(())
    }
}
