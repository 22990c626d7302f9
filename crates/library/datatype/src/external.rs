//! The external32 format: big-endian, with sizes that the standard fixes.

use rustc_apfloat::ieee::{Quad, X87DoubleExtended};
use rustc_apfloat::{Float, FloatConvert};

use crate::datatype::Signature;
use crate::reduce::X87_BITS;
use crate::{Datatype, Scalar};

impl Datatype {
    /// The size of one item in the external32 format.
    pub fn external_size(&self) -> usize {
        self.description().external_size
    }

    /// Converts whole packed items to external32.
    pub fn to_external(&self, mut packed: &[u8]) -> Vec<u8> {
        let mut external = Vec::with_capacity(packed.len());
        let count = packed.len().checked_div(self.size()).unwrap_or(0);
        self.each_scalar(count, &mut |scalar, external_size| {
            let (bytes, rest) = packed.split_at(scalar.size());
            packed = rest;
            let mut bits = bytes.iter().rfold(0, |bits, &byte| bits << 8 | u128::from(byte));
            if scalar == Scalar::F80 {
                let wide: Quad =
                    X87DoubleExtended::from_bits(bits & X87_BITS).convert(&mut false).value;
                bits = wide.to_bits();
            }
            external.extend(&bits.to_be_bytes()[16 - external_size..]);
        });
        external
    }

    /// Converts whole items from external32 to their packed form.
    pub fn from_external(&self, mut external: &[u8]) -> Vec<u8> {
        let mut packed = Vec::with_capacity(external.len());
        let count = external.len().checked_div(self.external_size()).unwrap_or(0);
        self.each_scalar(count, &mut |scalar, external_size| {
            let (bytes, rest) = external.split_at(external_size);
            external = rest;
            // `long` is the one signed type that is narrower outside.
            let sign = if scalar == Scalar::I64 && bytes[0] >= 0x80 { u128::MAX } else { 0 };
            let mut bits = bytes.iter().fold(sign, |bits, &byte| bits << 8 | u128::from(byte));
            if scalar == Scalar::F80 {
                let narrow: X87DoubleExtended = Quad::from_bits(bits).convert(&mut false).value;
                bits = narrow.to_bits();
            }
            packed.extend(&bits.to_le_bytes()[..scalar.size()]);
        });
        packed
    }

    /// The packed bytes of the whole scalars among the first `external_bytes`, which may end within an item.
    pub fn native_prefix(&self, external_bytes: usize) -> usize {
        let Some(items) = external_bytes.checked_div(self.external_size()) else { return 0 };
        let (mut bytes, mut end) = (items * self.size(), items * self.external_size());
        self.each_scalar(1, &mut |scalar, external_size| {
            end += external_size;
            bytes += if end <= external_bytes { scalar.size() } else { 0 };
        });
        bytes
    }

    fn each_scalar(&self, count: usize, visit: &mut dyn FnMut(Scalar, usize)) {
        // Each type with how many of it are still to come. The next is last.
        let mut stack = vec![(count, self)];
        while let Some((count, datatype)) = stack.pop() {
            match &datatype.description().signature {
                _ if count == 0 || datatype.size() == 0 => {}
                Signature::Uniform(row) => (0..count * datatype.size() / row.size())
                    .flat_map(|_| row.scalars())
                    .for_each(|(scalar, external_size)| visit(scalar, external_size)),
                Signature::Mixed(parts) => {
                    stack.push((count - 1, datatype));
                    stack.extend(parts.iter().rev().map(|(count, part)| (*count, part)));
                }
            }
        }
    }
}
