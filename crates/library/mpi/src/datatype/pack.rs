//! Packing into and unpacking from a program's own byte arrays.

use causeway_datatype::{Buffer, Datatype};

use crate::Result;

/// The form of packed data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Representation {
    Native,
    External32,
}

impl Representation {
    /// The representation that `MPI_Pack_external` and its kin were asked for.
    pub fn external(name: &[u8]) -> Result<Representation> {
        ensure!(name == b"external32", UnsupportedDatarep, "only \"external32\" is known");
        Ok(Representation::External32)
    }

    /// The bytes that one item takes.
    pub fn size(self, datatype: &Datatype) -> usize {
        match self {
            Representation::Native => datatype.size(),
            Representation::External32 => datatype.external_size(),
        }
    }

    /// Appends `data` to `packed` at `position`, and gives the position after it.
    pub fn pack(
        self,
        data: &Buffer,
        datatype: &Datatype,
        packed: &Buffer,
        position: i64,
    ) -> Result<i64> {
        let room = self.window(data, datatype, packed, position)?;
        match self {
            Representation::Native => room.copy_from(data),
            Representation::External32 => room.write(0, &datatype.to_external(&data.bytes())),
        }
        Ok(position + room.len() as i64)
    }

    /// Fills `data` from `packed` at `position`, and gives the position after it.
    pub fn unpack(
        self,
        data: &Buffer,
        datatype: &Datatype,
        packed: &Buffer,
        position: i64,
    ) -> Result<i64> {
        let source = self.window(data, datatype, packed, position)?;
        match self {
            Representation::Native => data.copy_from(&source),
            Representation::External32 => data.write(0, &datatype.from_external(&source.bytes())),
        }
        Ok(position + source.len() as i64)
    }

    fn window(
        self,
        data: &Buffer,
        datatype: &Datatype,
        packed: &Buffer,
        position: i64,
    ) -> Result<Buffer> {
        ensure!(position >= 0, Arg, "position {position} is negative");
        let length = data.len().checked_div(datatype.size()).unwrap_or(0) * self.size(datatype);
        let room = packed.len().checked_sub(position as usize);
        ensure!(
            room.is_some_and(|room| length <= room),
            Truncate,
            "{length} bytes at position {position} pass the end of a buffer of {}",
            packed.len()
        );
        Ok(packed.slice(position as usize, length))
    }
}
