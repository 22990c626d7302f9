//! An array section, such as Fortran's `a(1:n:2, :)`, as a buffer. MPI sees its elements as if they
//! lay one after the other.

use causeway_mpi::{Buffer, Datatype, Result};

pub struct Section {
    /// The first element's address.
    pub start: usize,
    pub element_bytes: usize,
    /// Each axis's number of elements, and the bytes from one to the next. The first varies fastest.
    pub axes: Vec<(usize, i64)>,
}

impl Section {
    /// The `count` items that start `offset` bytes into the elements. The buffer is the program's own
    /// memory and no copy, so it serves a call that ends later too.
    #[cold]
    pub fn buffer(&self, offset: isize, count: usize, datatype: &Datatype) -> Result<Buffer> {
        if count == 0 || datatype.size() == 0 {
            return Ok(Buffer::default());
        }
        let (extent, data) = (datatype.extent(), datatype.true_bounds());
        let divides = |bytes: i64| bytes.checked_rem(extent) == Some(0);
        let stays_inside = data.start >= 0 && data.end <= extent;
        let unit = if stays_inside && divides(self.element_bytes as i64) && divides(offset as i64) {
            datatype.clone()
        } else {
            ensure!(
                datatype.is_packed(),
                Type,
                "this datatype has gaps and spans elements, so it needs a contiguous array and not a section"
            );
            Datatype::byte()
        };
        let element = unit.contiguous(self.element_bytes / unit.extent() as usize);
        let whole =
            self.axes.iter().fold(element, |inner, &(count, step)| inner?.vector(count, 1, step));
        let whole = whole
            .map_err(|cause| error!(Type, "the array section cannot be described: {cause}"))?;

        let first =
            usize::try_from(offset).map(|bytes| bytes / unit.extent() as usize * unit.size());
        let bytes = count.saturating_mul(datatype.size());
        let first = first.ok().filter(|first| first.saturating_add(bytes) <= whole.size());
        let first =
            first.ok_or_else(|| error!(Buffer, "{count} items do not fit in the array section"))?;
        // SAFETY: MPI requires the program to keep the array valid until the operation completes.
        Ok(unsafe { Buffer::from_raw(self.start, 1, &whole) }.slice(first, bytes))
    }
}
