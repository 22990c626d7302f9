//! Types and their constructors.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use crate::bounds::Bounds;
use crate::layout::{Layout, Runs};
use crate::predefined::{self, Family, Predefined};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DatatypeError {
    #[error("the datatype's size or extent does not fit in an address")]
    TooLarge,
    #[error("{0}")]
    Argument(&'static str),
}

/// An immutable type. Clones are cheap, and keep it alive after its handle is freed.
#[derive(Clone, Debug)]
pub struct Datatype(Shared);

/// Predefined types are on every message's path, so their clones count no references.
#[derive(Clone, Debug)]
enum Shared {
    Static(&'static Description),
    Counted(Arc<Description>),
}

#[derive(Clone, Debug)]
pub(crate) struct Description {
    pub layout: Layout,
    bounds: Bounds,
    extent: i64,
    pub signature: Signature,
    elements: usize,
    pub external_size: usize,
}

/// The sequence of predefined types in the packed form.
#[derive(Clone, Debug)]
pub(crate) enum Signature {
    /// One predefined type, as often as the size says.
    Uniform(&'static Predefined),
    /// So many of each type in turn. None of them is empty.
    Mixed(Vec<(usize, Datatype)>),
}

impl Description {
    fn give_up_parts(&mut self, all: &mut Vec<(usize, Datatype)>) {
        if let Signature::Mixed(parts) = &mut self.signature {
            all.append(parts);
        }
    }
}

/// Without recursion, since types nest to any depth.
impl Drop for Description {
    fn drop(&mut self) {
        let mut parts = Vec::new();
        self.give_up_parts(&mut parts);
        while let Some((_, Datatype(part))) = parts.pop() {
            if let Shared::Counted(part) = part
                && let Some(mut last) = Arc::into_inner(part)
            {
                last.give_up_parts(&mut parts);
            }
        }
    }
}

/// `count` consecutive items of a type, at a displacement in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Block<'a> {
    pub count: usize,
    pub displacement: i64,
    pub datatype: &'a Datatype,
}

static PREDEFINED: LazyLock<Vec<Option<(i32, Description)>>> = LazyLock::new(|| {
    let mut slots = vec![None; predefined::SLOTS];
    for row in predefined::TABLE {
        slots[predefined::slot(row.handle)] = Some((row.handle, describe(row)));
    }
    slots
});

fn describe(row: &'static Predefined) -> Description {
    let width = row.scalar.size();
    let mut layout = Layout::contiguous(0, row.size());
    let (bounds, elements) = match row.family {
        Family::LowerMarker => (Bounds { lower_marker: Some(0), ..Bounds::default() }, 0),
        Family::UpperMarker => (Bounds { upper_marker: Some(0), ..Bounds::default() }, 0),
        Family::Pair(index) => {
            let at = width.max(index.size());
            let parts = [Layout::contiguous(0, width), Layout::contiguous(at as i64, index.size())];
            layout = Layout::list(parts.into_iter());
            (Bounds::of_data(at + index.size(), at).aligned(), 2)
        }
        _ => (Bounds::of_data(row.size(), width), 1),
    };
    Description {
        layout,
        bounds,
        extent: (bounds.upper() - bounds.lower()) as i64,
        signature: Signature::Uniform(row),
        elements,
        external_size: row.scalars().map(|(_, size)| size).sum(),
    }
}

impl Datatype {
    /// The predefined type with this MPICH handle.
    #[inline]
    pub fn predefined(handle: i32) -> Option<Datatype> {
        let (known, description) = PREDEFINED[predefined::slot(handle)].as_ref()?;
        (*known == handle).then_some(Datatype(Shared::Static(description)))
    }

    /// The predefined type with this name, such as `MPI_DOUBLE`.
    pub fn named(name: &str) -> Option<Datatype> {
        Datatype::predefined(predefined::TABLE.iter().find(|row| row.name == name)?.handle)
    }

    pub fn byte() -> Datatype {
        Datatype::predefined(0x4c00010d).expect("MPI_BYTE is in the table")
    }

    pub fn contiguous(&self, count: usize) -> Result<Datatype, DatatypeError> {
        self.strided(count, self.extent())
    }

    /// `count` blocks of `block_length` items, whose starts are `stride_bytes` apart.
    pub fn vector(
        &self,
        count: usize,
        block_length: usize,
        stride_bytes: i64,
    ) -> Result<Datatype, DatatypeError> {
        self.contiguous(block_length)?.strided(count, stride_bytes)
    }

    /// Blocks at any displacements, as the indexed constructors make.
    pub fn indexed(blocks: &[Block]) -> Result<Datatype, DatatypeError> {
        Datatype::of_blocks(blocks, |bounds| bounds)
    }

    /// As [`Datatype::indexed`], with the extent padded to the strictest member's alignment. MPICH
    /// pads no struct whose members all have one type.
    pub fn structure(blocks: &[Block]) -> Result<Datatype, DatatypeError> {
        let types = blocks.iter().map(|block| block.datatype.description());
        let mut types =
            types.filter(|it| it.bounds.lower_marker.or(it.bounds.upper_marker).is_none());
        let is_mixed = types.next().is_some_and(|first| types.any(|it| !std::ptr::eq(first, it)));
        Datatype::of_blocks(blocks, if is_mixed { Bounds::aligned } else { |bounds| bounds })
    }

    pub fn resized(&self, lower_bound: i64, extent: i64) -> Result<Datatype, DatatypeError> {
        let old = self.description();
        let padded = Some((lower_bound.into(), i128::from(lower_bound) + i128::from(extent)));
        let bounds = Bounds { padded, ..old.bounds.settled() };
        Datatype::assemble([(1, self)].into_iter(), bounds, || old.layout.clone())
    }

    fn strided(&self, count: usize, stride: i64) -> Result<Datatype, DatatypeError> {
        let old = self.description();
        let bounds = old.bounds.repeated(count, stride);
        Datatype::assemble([(count, self)].into_iter(), bounds, || {
            old.layout.repeated(count, stride)
        })
    }

    fn of_blocks(
        blocks: &[Block],
        finish: fn(Bounds) -> Bounds,
    ) -> Result<Datatype, DatatypeError> {
        let bounds = blocks.iter().fold(Bounds::default(), |bounds, block| {
            let old = block.datatype.description();
            bounds.union(
                old.bounds.repeated(block.count, old.extent).shifted(block.displacement.into()),
            )
        });
        let layout = |block: &Block| {
            let old = block.datatype.description();
            old.layout.repeated(block.count, old.extent).shifted(block.displacement)
        };
        let parts = blocks.iter().map(|block| (block.count, block.datatype));
        Datatype::assemble(parts, finish(bounds), || Layout::list(blocks.iter().map(layout)))
    }

    /// The layout is built last, once its size is known to fit.
    fn assemble<'a>(
        parts: impl Iterator<Item = (usize, &'a Datatype)> + Clone,
        bounds: Bounds,
        layout: impl FnOnce() -> Layout,
    ) -> Result<Datatype, DatatypeError> {
        let total = |measure: fn(&Description) -> usize| {
            parts.clone().try_fold(0usize, |sum, (count, part)| {
                sum.checked_add(count.checked_mul(measure(part.description()))?)
            })
        };
        let size = total(|part| part.layout.size).filter(|&size| i64::try_from(size).is_ok());
        let (Some(_), Some(elements), Some(external_size), true) =
            (size, total(|part| part.elements), total(|part| part.external_size), bounds.fits())
        else {
            return Err(DatatypeError::TooLarge);
        };
        let parts = parts.filter(|(count, part)| *count > 0 && part.size() > 0);
        let first = parts.clone().next().and_then(|(_, part)| part.uniform());
        let same = |row| {
            parts
                .clone()
                .all(|(_, part)| part.uniform().is_some_and(|other| std::ptr::eq(row, other)))
        };
        let signature = match first {
            Some(row) if same(row) => Signature::Uniform(row),
            _ => Signature::Mixed(parts.map(|(count, part)| (count, part.clone())).collect()),
        };
        Ok(Datatype(Shared::Counted(Arc::new(Description {
            layout: layout(),
            bounds: bounds.settled(),
            extent: (bounds.upper() - bounds.lower()) as i64,
            signature,
            elements,
            external_size,
        }))))
    }

    #[inline]
    pub(crate) fn description(&self) -> &Description {
        match &self.0 {
            Shared::Static(description) => description,
            Shared::Counted(description) => description,
        }
    }

    /// The packed size of one item, in bytes.
    #[inline]
    pub fn size(&self) -> usize {
        self.description().layout.size
    }

    /// The distance from one item to the next, in bytes.
    #[inline]
    pub fn extent(&self) -> i64 {
        self.description().extent
    }

    pub fn lower_bound(&self) -> i64 {
        self.description().bounds.lower() as i64
    }

    /// The offsets of the first byte of data and of the byte after the last.
    pub fn true_bounds(&self) -> Range<i64> {
        let (low, high) = self.description().bounds.data.unwrap_or_default();
        low as i64..high as i64
    }

    /// Whether any number of items lie in memory exactly as they are packed, from offset zero.
    pub fn is_packed(&self) -> bool {
        let Description { layout, extent, .. } = self.description();
        layout.is_contiguous() && layout.offset == 0 && *extent == layout.size as i64
    }

    /// The predefined type of all this type's data, if there is just one.
    #[inline]
    pub fn uniform(&self) -> Option<&'static Predefined> {
        match self.description().signature {
            Signature::Uniform(row) => Some(row),
            Signature::Mixed(_) => None,
        }
    }

    /// Visits, in order, the offsets of the packed bytes `range` of consecutive items.
    pub fn walk(&self, range: Range<usize>, mut visit: impl FnMut(Runs)) {
        let Description { layout, extent, .. } = self.description();
        if layout.is_contiguous() && *extent == layout.size as i64 && !range.is_empty() {
            layout.walk(0, range, &mut visit);
        } else {
            layout.walk_repeated(0, *extent, range, &mut visit);
        }
    }

    /// How many basic elements `bytes` packed bytes hold, or `None` if they end inside one.
    pub fn element_count(&self, bytes: usize) -> Option<usize> {
        self.convert(bytes, Unit::Bytes, Unit::Elements)
    }

    /// How many packed bytes the first `elements` basic elements take.
    pub fn element_bytes(&self, elements: usize) -> Option<usize> {
        self.convert(elements, Unit::Elements, Unit::Bytes)
    }

    fn convert(&self, amount: usize, from: Unit, to: Unit) -> Option<usize> {
        let (mut cut, mut done, mut left) = (self, 0usize, amount);
        while left > 0 {
            done = done.checked_add(left.checked_div(from.of(cut))?.checked_mul(to.of(cut))?)?;
            left %= from.of(cut);
            let parts = match &cut.description().signature {
                Signature::Mixed(parts) => parts,
                Signature::Uniform(row) => return Some(done + convert_items(row, left, from, to)?),
            };
            for (count, part) in parts {
                if left < count * from.of(part) {
                    cut = part;
                    break;
                }
                done += count * to.of(part);
                left -= count * from.of(part);
            }
        }
        Some(done)
    }
}

fn convert_items(row: &Predefined, amount: usize, from: Unit, to: Unit) -> Option<usize> {
    let item = Datatype::predefined(row.handle)?;
    let done = amount / from.of(&item) * to.of(&item);
    // Only a pair can be cut, after its value.
    let value = |unit| if unit == Unit::Bytes { row.scalar.size() } else { 1 };
    match (amount % from.of(&item), row.family) {
        (0, _) => Some(done),
        (rest, Family::Pair(_)) if rest == value(from) => Some(done + value(to)),
        _ => None,
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Unit {
    Bytes,
    Elements,
}

impl Unit {
    fn of(self, datatype: &Datatype) -> usize {
        match self {
            Unit::Bytes => datatype.size(),
            Unit::Elements => datatype.description().elements,
        }
    }
}
