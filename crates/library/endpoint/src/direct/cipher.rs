//! The ciphers of sessions, and which of them this process may use.
//!
//! Their library picks its instructions once, and a rank keeps that choice wherever it moves.

use aegis::aegis128l::Aegis128L;
use aegis::aegis128x4::Aegis128X4;
use causeway_checkpoint::{BASELINE_VARIABLE, Cpu};
use causeway_wire::direct::{Cipher, Secret};

pub const TAG_BYTES: usize = 16;
pub type Tag = [u8; TAG_BYTES];

/// The cipher's state takes under 3 KiB of stack, in the library's widest implementation.
const CIPHER_STACK_BYTES: usize = 4096;

/// The fastest that every node of this rank can run. It must be asked on the first of them.
pub fn best() -> Option<Cipher> {
    // Each cipher's first use makes the library look at the processor again.
    Aegis128L::<TAG_BYTES>::new(&[0; 16], &[0; 16]);
    Aegis128X4::<TAG_BYTES>::new(&[0; 16], &[0; 16]);
    let baseline = std::env::var(BASELINE_VARIABLE).ok().and_then(|text| text.parse().ok());
    choose(Cpu::detect(), baseline)
}

/// Without a baseline, a rank moves only to processors that have all that its first one has.
fn choose(first: Cpu, baseline: Option<Cpu>) -> Option<Cipher> {
    let has = |cpu: Cpu, feature| cpu.names().any(|name| name == feature);
    match baseline {
        Some(baseline) if baseline.forbids_aes() => None,
        Some(baseline) => has(baseline, "avx").then_some(Cipher::Narrow),
        None => Some(if has(first, "vaes") { Cipher::Wide } else { Cipher::Narrow }),
    }
}

/// Each key has one sender, which never uses a number twice: the key is new for each session, and
/// a session ends when either rank is frozen.
#[derive(Debug)]
pub struct Key {
    pub cipher: Cipher,
    pub secret: Secret,
}

/// Overwrites what [`Key::seal`] and [`Key::open`] have left below the caller's frame, where an image would find it.
#[inline(always)]
pub fn wipe_stack() {
    zeroize::zeroize_stack::<CIPHER_STACK_BYTES>();
}

/// A datagram's header holds its number, so it is unique, and a nonce is authenticated as associated data
/// would be, at no cost.
fn nonce_of(header: &[u8]) -> [u8; 16] {
    let mut nonce = [0; 16];
    nonce[..header.len()].copy_from_slice(header);
    nonce
}

impl Key {
    /// Encrypts `body`, and authenticates `header` with it.
    #[inline(never)]
    pub fn seal(&self, header: &[u8], body: &mut [u8]) -> Tag {
        let (key, nonce) = (&*self.secret.0, &nonce_of(header));
        match self.cipher {
            Cipher::Narrow => Aegis128L::new(key, nonce).encrypt_in_place(body, &[]),
            Cipher::Wide => Aegis128X4::new(key, nonce).encrypt_in_place(body, &[]),
        }
    }

    /// Says whether the header and the body were authentic.
    #[inline(never)]
    pub fn open(&self, header: &[u8], body: &mut [u8], tag: &Tag) -> bool {
        let (key, nonce) = (&*self.secret.0, &nonce_of(header));
        let opened = match self.cipher {
            Cipher::Narrow => Aegis128L::new(key, nonce).decrypt_in_place(body, tag, &[]),
            Cipher::Wide => Aegis128X4::new(key, nonce).decrypt_in_place(body, tag, &[]),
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
        assert_eq!(choose(newer, None), Some(Cipher::Wide));
        assert_eq!(choose(older, None), Some(Cipher::Narrow));
        assert_eq!(choose(newer, Some(older)), Some(Cipher::Narrow));
        assert_eq!(choose(newer, Some(Cpu::level(2))), None);
    }
}
