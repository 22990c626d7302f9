//! The ciphers of sessions, and which of them this process may use.
//!
//! Their library picks its instructions once, and a rank keeps that choice wherever it moves.

use aegis::aegis128l::Aegis128L;
use aegis::aegis128x4::Aegis128X4;
use causeway_snapshot::{BASELINE_VARIABLE, Cpu};
use serde::{Deserialize, Serialize};

pub const TAG_BYTES: usize = 16;
pub type Tag = [u8; TAG_BYTES];

/// In the order of what they ask of a processor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cipher {
    /// AEGIS-128L.
    Narrow,
    /// AEGIS-128X4, which is several times as fast with vector AES.
    Wide,
}

impl Cipher {
    /// The fastest that every node of this rank can run. It must be asked on the first of them.
    pub fn best() -> Option<Cipher> {
        // Each cipher's first use makes the library look at the processor again.
        Aegis128L::<TAG_BYTES>::new(&[0; 16], &[0; 16]);
        Aegis128X4::<TAG_BYTES>::new(&[0; 16], &[0; 16]);
        let baseline = std::env::var(BASELINE_VARIABLE).ok().and_then(|text| text.parse().ok());
        Cipher::choose(Cpu::detect(), baseline)
    }

    /// Without a baseline, a rank moves only to processors that have all that its first one has.
    fn choose(first: Cpu, baseline: Option<Cpu>) -> Option<Cipher> {
        let has = |cpu: Cpu, feature| cpu.names().any(|name| name == feature);
        match baseline {
            Some(baseline) => has(baseline, "avx").then_some(Cipher::Narrow),
            None => Some(if has(first, "vaes") { Cipher::Wide } else { Cipher::Narrow }),
        }
    }
}

/// Each key has one sender, which never uses a count twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key {
    pub cipher: Cipher,
    pub secret: [u8; 16],
}

impl Key {
    pub fn seal(&self, count: u64, bytes: &mut [u8]) -> Tag {
        let nonce = u128::from(count).to_le_bytes();
        match self.cipher {
            Cipher::Narrow => Aegis128L::new(&self.secret, &nonce).encrypt_in_place(bytes, &[]),
            Cipher::Wide => Aegis128X4::new(&self.secret, &nonce).encrypt_in_place(bytes, &[]),
        }
    }

    /// Says whether the bytes were authentic.
    pub fn open(&self, count: u64, bytes: &mut [u8], tag: &Tag) -> bool {
        let nonce = u128::from(count).to_le_bytes();
        let opened = match self.cipher {
            Cipher::Narrow => {
                Aegis128L::new(&self.secret, &nonce).decrypt_in_place(bytes, tag, &[])
            }
            Cipher::Wide => Aegis128X4::new(&self.secret, &nonce).decrypt_in_place(bytes, tag, &[]),
        };
        opened.is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rank_that_may_move_to_a_lesser_processor_uses_no_vector_aes() {
        let (newer, older) = ("x86-64-v4,aes,vaes".parse().unwrap(), Cpu::level(3));
        assert_eq!(Cipher::choose(newer, None), Some(Cipher::Wide));
        assert_eq!(Cipher::choose(older, None), Some(Cipher::Narrow));
        assert_eq!(Cipher::choose(newer, Some(older)), Some(Cipher::Narrow));
        assert_eq!(Cipher::choose(newer, Some(Cpu::level(2))), None);
    }
}
