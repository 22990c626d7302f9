//! How two ranks get the key for datagrams that go straight from one to the other.

use std::fmt;

use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use crate::{JobId, MemberId, Timeline};

/// Gives ranks the value of `run --fabric`, unless that is `udp`.
pub const FABRIC_VARIABLE: &str = "CAUSEWAY_RANK_FABRIC";

/// In the order of what they ask of a processor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cipher {
    /// AEGIS-128L.
    Narrow,
    /// AEGIS-128X4, which is several times as fast with vector AES.
    Wide,
}

/// What a rank asks its agent for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRequest {
    pub to: MemberId,
    /// Random, so that an answer to an earlier request is not taken for this one's.
    pub session: u64,
    /// The best that the sender may use.
    pub cipher: Cipher,
}

/// All that a key is bound to. It is the context of the TLS exporter that makes the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyScope {
    pub job: JobId,
    pub timeline: Timeline,
    pub from: MemberId,
    pub request: KeyRequest,
}

/// It stays at one address, is wiped there when dropped, and is never printed.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub Box<[u8; 16]>);

impl Drop for Secret {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}
