//! The kinds of compressed file that can be read.

use std::io::{self, Read};

use liblzma::stream::{CONCATENATED, Stream};

/// As much as zstd allows by default, and twice what `xz -9` needs.
const DECODER_BYTES_MAX: u64 = 128 << 20;

pub enum Format {
    Gzip,
    Bzip2,
    Xz,
    Zstd,
    Zip,
}

impl Format {
    pub fn of(start: &[u8]) -> Option<Self> {
        match start {
            [0x1f, 0x8b, 8, ..] => Some(Self::Gzip),
            [b'B', b'Z', b'h', ..] => Some(Self::Bzip2),
            [0xfd, b'7', b'z', b'X', b'Z', ..] => Some(Self::Xz),
            // The second is a frame to skip, with which `pzstd` begins.
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50, 0x2a, 0x4d, 0x18, ..] => Some(Self::Zstd),
            [b'P', b'K', 3, 4, ..] => Some(Self::Zip),
            _ => None,
        }
    }

    /// Gives nothing for a zip file, which is not one stream.
    pub fn unpack<'a>(self, packed: impl Read + 'a) -> io::Result<Option<Box<dyn Read + 'a>>> {
        Ok(Some(match self {
            Self::Gzip => Box::new(flate2::read::MultiGzDecoder::new(packed)),
            Self::Bzip2 => Box::new(bzip2::read::MultiBzDecoder::new(packed)),
            Self::Xz => {
                let decoder = Stream::new_stream_decoder(DECODER_BYTES_MAX, CONCATENATED)?;
                Box::new(liblzma::read::XzDecoder::new_stream(packed, decoder))
            }
            Self::Zstd => Box::new(zstd::Decoder::new(packed)?),
            Self::Zip => return Ok(None),
        }))
    }
}
