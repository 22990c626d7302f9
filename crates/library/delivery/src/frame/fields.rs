//! The fields of a frame as bytes. Fixed-width integers are little-endian. Those that are usually
//! small are unsigned LEB128, as Protocol Buffers' varints are.

use causeway_wire::Lane;

use crate::message::Label;

#[inline]
pub fn varint_bytes(value: u32) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

pub struct Writer<'a>(pub &'a mut [u8]);

impl Writer<'_> {
    #[inline]
    pub fn put<const N: usize>(&mut self, bytes: [u8; N]) {
        let (field, rest) = std::mem::take(&mut self.0).split_at_mut(N);
        field.copy_from_slice(&bytes);
        self.0 = rest;
    }

    #[inline(always)]
    pub fn varint(&mut self, mut value: u32) {
        while value >= 0x80 {
            self.put([value as u8 | 0x80]);
            value >>= 7;
        }
        self.put([value as u8]);
    }

    #[inline]
    pub fn label(&mut self, label: Label) {
        self.put(label.context.to_le_bytes());
        self.put(label.tag.to_le_bytes());
    }
}

pub struct Reader<'a>(pub &'a [u8]);

impl Reader<'_> {
    #[inline]
    pub fn take<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (field, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(*field)
    }

    #[inline]
    pub fn u8(&mut self) -> Option<u8> {
        self.take().map(u8::from_le_bytes)
    }

    #[inline]
    pub fn u32(&mut self) -> Option<u32> {
        self.take().map(u32::from_le_bytes)
    }

    #[inline]
    pub fn u64(&mut self) -> Option<u64> {
        self.take().map(u64::from_le_bytes)
    }

    #[inline(always)]
    pub fn varint(&mut self) -> Option<u32> {
        let mut value = 0;
        for shift in (0..u32::BITS).step_by(7) {
            let byte = self.u8()?;
            value |= u32::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    #[inline]
    pub fn label(&mut self) -> Option<Label> {
        Some(Label { context: self.u64()?, tag: self.take().map(i32::from_le_bytes)? })
    }

    pub fn flag(&mut self) -> Option<bool> {
        Some(self.u8()? != 0)
    }

    pub fn lane(&mut self) -> Option<Lane> {
        Some(if self.flag()? { Lane::Bulk } else { Lane::Small })
    }
}
