//! How gfortran, from version 8 on, passes an array of any type and rank to `mpi_f08`.

use crate::section::Section;

#[repr(C)]
struct Descriptor {
    start: usize,
    _offset: isize,
    element_bytes: usize,
    _version: i32,
    rank: u8,
    _type: u8,
    _attributes: i16,
    /// The bytes that a stride counts in. They are more than an element's for a component, as `a%x`.
    span: i64,
    axes: [Axis; 0],
}

#[repr(C)]
struct Axis {
    stride: i64,
    lower: i64,
    upper: i64,
}

/// The address of the first element.
///
/// # Safety
/// There is a descriptor at `address`.
pub unsafe fn start(address: usize) -> usize {
    // SAFETY: see above.
    unsafe { (*(address as *const Descriptor)).start }
}

/// `None` if the elements lie one after the other.
///
/// # Safety
/// As for [`start`].
pub unsafe fn section(address: usize) -> Option<Box<Section>> {
    let place = address as *const Descriptor;
    // SAFETY: a descriptor has as many axes as its rank. A scalar's may end before its span.
    let (array, axes) = unsafe {
        let rank = usize::from((*place).rank);
        if rank == 0 {
            return None;
        }
        (&*place, std::slice::from_raw_parts((&raw const (*place).axes).cast::<Axis>(), rank))
    };
    let span = if array.span > 0 { array.span } else { array.element_bytes as i64 };
    let axes = axes.iter().map(|axis| (axis.upper - axis.lower + 1, axis.stride * span));
    // An assumed-size array has a last length of -1, and is contiguous.
    if axes.clone().any(|(length, _)| length <= 0) {
        return None;
    }
    let mut packed = array.element_bytes as i64;
    let is_contiguous = axes.clone().all(|(length, step)| {
        let before = packed;
        packed *= length;
        length == 1 || step == before
    });
    (!is_contiguous).then(|| {
        let axes = axes.map(|(length, step)| (length as usize, step)).collect();
        Box::new(Section { start: array.start, element_bytes: array.element_bytes, axes })
    })
}
