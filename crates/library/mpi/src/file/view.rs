//! Which bytes of a file a rank sees.

use std::ops::Range;
use std::sync::Mutex;

use super::aggregate::Stride;
use super::descriptor::Run;
use crate::datatype::pack::Representation;
use crate::datatype::{self, Held};
use crate::handle::locked;
use crate::{Datatype, Result};

pub struct View {
    pub displacement: u64,
    pub elementary: Held,
    pub tile: Held,
    pub representation: Representation,
    /// The name that the program gave the representation.
    pub representation_name: Vec<u8>,
    /// The bytes of one elementary type in the file.
    unit: usize,
    layout: Datatype,
}

/// The program's own names for the native representation.
static REGISTERED: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

fn is_native(name: &[u8]) -> bool {
    let predefined =
        [&b"native"[..], b"internal"].iter().any(|known| name.eq_ignore_ascii_case(known));
    predefined || locked(&REGISTERED).iter().any(|known| known == name)
}

/// `MPI_Register_datarep`. As in stock MPICH, a representation may not convert data.
pub fn register_representation(name: &[u8], converts: bool) -> Result<()> {
    ensure!(
        !converts,
        Conversion,
        "conversion functions are not supported; pass MPI_CONVERSION_FN_NULL"
    );
    let taken = is_native(name) || name.eq_ignore_ascii_case(b"external32");
    ensure!(!taken, DupDatarep, "\"{}\" is taken", name.escape_ascii());
    locked(&REGISTERED).push(name.to_vec());
    Ok(())
}

impl View {
    pub(super) fn of_bytes() -> Result<View> {
        View::new(0, datatype::BYTE, datatype::BYTE, b"native")
    }

    pub fn new(displacement: u64, elementary: i32, tile: i32, name: &[u8]) -> Result<View> {
        let representation = match name {
            _ if name.eq_ignore_ascii_case(b"external32") => Representation::External32,
            _ if is_native(name) => Representation::Native,
            _ => {
                return Err(error!(UnsupportedDatarep, "\"{}\" is not known", name.escape_ascii()));
            }
        };
        let representation_name = name.to_vec();
        let (unit, mut layout) = (datatype::committed(elementary)?, datatype::committed(tile)?);
        let whole = layout.size() == 0 || layout.size().checked_rem(unit.size()) == Some(0);
        ensure!(whole, Arg, "the filetype is not made of etypes");
        ensure!(
            layout.extent() > 0 || layout.size() == 0,
            Io,
            "a filetype's extent must be positive"
        );
        if representation.size(&layout) != layout.size() {
            ensure!(
                layout.is_packed(),
                UnsupportedDatarep,
                "external32 cannot place gaps between `long`s or `wchar_t`s"
            );
            layout = Datatype::byte();
        }
        let (elementary, tile, unit) =
            (Held::new(elementary)?, Held::new(tile)?, representation.size(&unit).max(1));
        Ok(View {
            displacement,
            elementary,
            tile,
            representation,
            representation_name,
            unit,
            layout,
        })
    }

    /// Fails unless the view's types move forwards through the file. Only a reader's may overlap.
    pub(super) fn check_order(&self, writable: bool) -> Result<()> {
        for held in [&self.elementary, &self.tile] {
            let (datatype, mut lowest, mut forward) = (datatype::get(held.handle())?, 0, true);
            datatype.walk(0..datatype.size(), |runs| {
                let step = if writable { runs.length as i64 } else { 0 };
                forward &= runs.offset >= lowest && (runs.count == 1 || runs.stride >= step);
                lowest = runs.offset + (runs.count as i64 - 1) * runs.stride + step;
            });
            ensure!(
                forward,
                Io,
                "a view's displacements are negative, decrease, or overlap in a file that is written"
            );
        }
        Ok(())
    }

    /// The extent of a type in the file.
    pub fn extent(&self, datatype: &Datatype) -> i64 {
        if datatype.is_packed() {
            self.representation.size(datatype) as i64
        } else {
            datatype.extent()
        }
    }

    /// How many elementary types `bytes` in the file are.
    pub(super) fn units(&self, bytes: usize) -> Result<u64> {
        ensure!(
            bytes.is_multiple_of(self.unit),
            Io,
            "{bytes} bytes are not a whole number of etypes"
        );
        Ok((bytes / self.unit) as u64)
    }

    /// How many visible bytes lie before a position.
    pub(super) fn bytes_before(&self, position: u64) -> u64 {
        position.saturating_mul(self.unit as u64)
    }

    /// The position of the elementary type that holds a visible byte.
    pub(super) fn position_of(&self, visible: u64) -> u64 {
        visible / self.unit as u64
    }

    pub(super) fn has_gaps(&self) -> bool {
        !self.layout.is_packed()
    }

    /// The `length` visible bytes from `start`, if a file can hold them.
    pub(super) fn range(&self, start: u64, length: usize) -> Result<Range<usize>> {
        if length == 0 {
            return Ok(0..0);
        }
        ensure!(self.layout.size() > 0, Io, "the view has no data");
        let range = (start as usize).checked_add(length).map(|end| start as usize..end);
        let reachable = |range: &Range<usize>| {
            let tiles =
                ((range.end - 1) / self.layout.size()) as i128 * i128::from(self.layout.extent());
            i64::try_from(
                tiles + i128::from(self.displacement) + i128::from(self.layout.true_bounds().end),
            )
            .is_ok()
        };
        range.filter(reachable).ok_or_else(|| {
            error!(Arg, "position {} is beyond the largest file", self.position_of(start))
        })
    }

    /// Where some visible bytes are in the file.
    pub(super) fn runs(&self, visible: Range<usize>) -> Vec<Run> {
        let mut all: Vec<Run> = Vec::new();
        self.layout.walk(visible, |runs| {
            for run in 0..runs.count as i64 {
                let offset = self.displacement.wrapping_add_signed(runs.offset + run * runs.stride);
                match all.last_mut() {
                    Some((start, length)) if *start + *length as u64 == offset => {
                        *length += runs.length
                    }
                    _ => all.push((offset, runs.length)),
                }
            }
        });
        all
    }

    /// The same, with evenly spaced runs kept together.
    pub(super) fn strides(&self, visible: Range<usize>) -> Vec<Stride> {
        let mut all: Vec<Stride> = Vec::new();
        let mut add = |next: Stride| {
            if next.bytes() > 0 && !all.last_mut().is_some_and(|last| last.absorb(next)) {
                all.push(next);
            }
        };
        self.layout.walk(visible, |runs| {
            let offset = |run: usize| {
                self.displacement.wrapping_add_signed(runs.offset + run as i64 * runs.stride)
            };
            match u64::try_from(runs.stride) {
                Ok(step) if step == runs.length as u64 => {
                    add(Stride::run(offset(0), runs.length * runs.count))
                }
                Ok(step) => {
                    add(Stride { offset: offset(0), length: runs.length, count: runs.count, step })
                }
                Err(_) => {
                    (0..runs.count).for_each(|run| add(Stride::run(offset(run), runs.length)))
                }
            }
        });
        all
    }

    pub fn byte_offset(&self, position: u64) -> Result<u64> {
        if self.layout.size() == 0 {
            return Ok(self.displacement);
        }
        Ok(self.runs(self.range(self.bytes_before(position), 1)?)[0].0)
    }

    /// The first position at or after the end of a file of `size` bytes.
    pub(super) fn end(&self, size: u64) -> u64 {
        let (mut low, mut high) = (0, if self.layout.size() == 0 { 0 } else { size });
        while low < high {
            let middle = low.midpoint(high);
            if self.byte_offset(middle).is_ok_and(|offset| offset < size) {
                low = middle + 1
            } else {
                high = middle
            }
        }
        low
    }
}
