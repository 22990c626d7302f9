//! Predefined types that a program asks for by their properties. The kinds are gfortran's.

use std::collections::BTreeMap;
use std::sync::Mutex;

use causeway_datatype::Datatype;

use super::{Combiner, NULL, Recipe, get, register};
use crate::handle::locked;
use crate::{Result, UNDEFINED};

/// The arguments of `selected_int_kind` or `selected_real_kind`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FortranKind {
    Integer { range: i32 },
    Real { precision: i32, range: i32 },
    Complex { precision: i32, range: i32 },
}

/// Decimal precision and range, and the real and the complex type that have them.
const REALS: [(i32, i32, &str, &str); 4] = [
    (6, 37, "MPI_REAL", "MPI_COMPLEX"),
    (15, 307, "MPI_DOUBLE_PRECISION", "MPI_DOUBLE_COMPLEX"),
    (18, 4931, "MPI_LONG_DOUBLE", "MPI_C_LONG_DOUBLE_COMPLEX"),
    (33, 4931, "MPI_REAL16", "MPI_COMPLEX32"),
];
const INTEGERS: [(i32, &str); 5] = [
    (2, "MPI_INTEGER1"),
    (4, "MPI_INTEGER2"),
    (9, "MPI_INTEGER4"),
    (18, "MPI_INTEGER8"),
    (38, "MPI_INTEGER16"),
];

static MADE: Mutex<BTreeMap<FortranKind, i32>> = Mutex::new(BTreeMap::new());

/// The type of a Fortran kind. The same arguments always give the same handle.
pub fn parameterised(kind: FortranKind) -> Result<i32> {
    let real = |precision, range| REALS.iter().find(|real| precision <= real.0 && range <= real.1);
    let (combiner, integers, name) = match kind {
        FortranKind::Integer { range } => {
            let name = INTEGERS.iter().find(|integer| range <= integer.0).map(|integer| integer.1);
            (Combiner::FortranInteger, vec![range], name)
        }
        FortranKind::Real { precision, range } => (
            Combiner::FortranReal,
            vec![precision, range],
            real(precision, range).map(|real| real.2),
        ),
        FortranKind::Complex { precision, range } => (
            Combiner::FortranComplex,
            vec![precision, range],
            real(precision, range).map(|real| real.3),
        ),
    };
    ensure!(
        integers.iter().any(|&given| given != UNDEFINED),
        Arg,
        "no precision or range is given"
    );
    let datatype =
        name.and_then(Datatype::named).ok_or_else(|| error!(Arg, "no type fits {kind:?}"))?;
    let make = || register(datatype, Recipe { combiner, integers, ..Recipe::default() }, true);
    Ok(*locked(&MADE).entry(kind).or_insert_with(make))
}

/// The Fortran type of an `MPI_TYPECLASS` that has `size` bytes.
pub fn match_size(class: i32, size: i32) -> Result<i32> {
    let family = ["REAL", "INTEGER", "COMPLEX", "LOGICAL"].get(class.wrapping_sub(1) as usize);
    let family = family.ok_or_else(|| error!(Arg, "{class} is not a type class"))?;
    named(&format!("MPI_{family}{size}")).ok_or_else(|| error!(Arg, "no {family} has {size} bytes"))
}

/// The pair type for `MPI_MINLOC` with this value and index, or the null handle if there is none.
pub fn value_index(value: i32, index: i32) -> Result<i32> {
    let name = |handle| {
        Ok::<_, crate::Error>(
            get(handle)?.uniform().filter(|row| row.handle == handle).map(|row| row.name),
        )
    };
    Ok(match (name(value)?, name(index)?) {
        (Some(value), Some(index)) if value == index => named(&value.replace("MPI_", "MPI_2")),
        (Some(value), Some("MPI_INT")) => named(&format!("{value}_INT")).filter(|&pair| pair < 0),
        _ => None,
    }
    .unwrap_or(NULL))
}

fn named(name: &str) -> Option<i32> {
    Some(Datatype::named(name)?.uniform()?.handle)
}
