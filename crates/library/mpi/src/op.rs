//! Reduction operations: the predefined ones, and the program's own.

use std::sync::Arc;

use causeway_collective::Order;
use causeway_datatype::{Buffer, Datatype, Kernel, Reduction, Rounding};

use crate::datatype::{self, Held};
use crate::handle::Table;
use crate::{Class, Result};

pub const NULL: i32 = 0x1800_0000;

/// Takes the addresses of the left and the right operand, their count, and their type's extent
/// and handle.
pub type UserFunction = Arc<dyn Fn(usize, usize, usize, i64, i32) + Send + Sync>;

/// Each function, and whether the program says that it commutes. The fixed tree keeps the order
/// of ranks, so nothing relies on that.
static OPS: Table<(UserFunction, bool)> = Table::new(NULL, Class::Op);

pub fn create(function: UserFunction, commutes: bool) -> i32 {
    OPS.insert((function, commutes))
}

/// Changes how an operation is called, for a binding with another calling convention.
pub fn replace(handle: i32, function: UserFunction) -> Result<()> {
    OPS.with(handle, |entry| entry.0 = function)
}

pub fn free(handle: i32) -> Result<()> {
    OPS.release(handle).map(drop)
}

pub fn commutes(handle: i32) -> Result<bool> {
    match Reduction::predefined(handle) {
        Some(reduction) => Ok(!matches!(reduction, Reduction::Replace | Reduction::NoOp)),
        None => OPS.with(handle, |entry| entry.1),
    }
}

/// An operation, applied to one datatype.
#[derive(Clone)]
pub struct Reducer {
    /// A vector may be cut at any multiple of this many packed bytes.
    pub(crate) item_bytes: usize,
    pub(crate) order: Order,
    /// The handles of a predefined operation and type. A function of the program's has none.
    pub(crate) identity: Option<[i32; 2]>,
    method: Method,
}

#[derive(Clone)]
enum Method {
    Predefined(Kernel),
    User(Arc<(UserFunction, Datatype, Held)>),
}

impl Reducer {
    pub fn new(op: i32, handle: i32) -> Result<Reducer> {
        let datatype = datatype::committed(handle)?;
        let Some(reduction) = Reduction::predefined(op) else {
            let item_bytes = datatype.size();
            let user = Arc::new((OPS.get(op)?.0, datatype, Held::new(handle)?));
            return Ok(Reducer {
                item_bytes,
                order: Order::Fixed,
                identity: None,
                method: Method::User(user),
            });
        };
        let one_sided = matches!(reduction, Reduction::Replace | Reduction::NoOp);
        ensure!(!one_sided, Op, "{reduction:?} applies only to windows");
        let row = datatype.uniform();
        let (row, kernel) =
            row.zip(row.and_then(|row| reduction.kernel(row))).ok_or_else(|| {
                error!(
                    Op,
                    "{reduction:?} is not defined for {}",
                    row.map_or("a mix of types", |row| row.name)
                )
            })?;
        Ok(Reducer {
            item_bytes: row.size(),
            order: if reduction.is_exact(row) { Order::Any } else { Order::Fixed },
            identity: Some([op, row.handle]),
            method: Method::Predefined(kernel),
        })
    }

    /// For the library's own reductions of native `u64`s.
    pub(crate) fn of_words(reduction: Reduction) -> Reducer {
        let word = Datatype::predefined(datatype::WORD).and_then(|word| word.uniform());
        let kernel = word.and_then(|word| reduction.kernel(word)).expect("an integer reduction");
        Reducer {
            item_bytes: 8,
            order: Order::Any,
            identity: None,
            method: Method::Predefined(kernel),
        }
    }

    /// Whether [`Reducer::combine`] calls the program, and so must not run under the library's lock.
    pub(crate) fn calls_program(&self) -> bool {
        matches!(self.method, Method::User(_))
    }

    /// Whether the result depends on the rounding direction that [`Reducer::combine`] is given.
    pub(crate) fn rounds(&self) -> bool {
        self.order == Order::Fixed && !self.calls_program()
    }

    /// Sets `right = left op right`.
    pub(crate) fn combine(&self, left: &[u8], right: &mut [u8], rounding: Rounding) {
        match &self.method {
            _ if right.is_empty() => {}
            Method::Predefined(kernel) => kernel.apply(left, right, rounding),
            Method::User(user) => {
                let (function, datatype, held) = &**user;
                let (_copy, left_address) = as_laid_out(left.as_ptr() as usize, left, datatype);
                let (copy, right_address) =
                    as_laid_out(right.as_mut_ptr() as usize, right, datatype);
                let count = right.len() / datatype.size();
                function(left_address, right_address, count, datatype.extent(), held.handle());
                copy.inspect(|copy| copy.read(0, right));
            }
        }
    }

    /// `MPI_Reduce_local`, on `count` items in the program's memory at `addresses`.
    pub fn combine_in_program(
        &self,
        left: &Buffer,
        right: &Buffer,
        addresses: [usize; 2],
        count: usize,
    ) {
        match &self.method {
            Method::User(user) if count > 0 => {
                user.0(addresses[0], addresses[1], count, user.1.extent(), user.2.handle())
            }
            _ => right.modify(|right| self.combine(&left.bytes(), right, Rounding::of_thread())),
        }
    }
}

/// The address of packed items as the program would lay them out, and the copy if that took one.
fn as_laid_out(address: usize, packed: &[u8], datatype: &Datatype) -> (Option<Buffer>, usize) {
    let alignment = 1 << datatype.size().trailing_zeros().min(4);
    if datatype.is_packed() && address.is_multiple_of(alignment) {
        return (None, address);
    }
    let (copy, address) = Buffer::laid_out(packed.len() / datatype.size(), datatype);
    copy.write(0, packed);
    (Some(copy), address)
}
