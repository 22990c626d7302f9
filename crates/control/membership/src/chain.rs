//! The hashes of a job's log, one for each version.

use std::fmt;

use causeway_wire::Digest;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A point in a job's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VersionHash {
    pub(crate) version: u64,
    digest: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Chain {
    /// The versions before the first of `digests`.
    forgotten: u64,
    /// Never empty.
    digests: Vec<Digest>,
}

impl Chain {
    pub fn new(first: Digest) -> Self {
        Self { forgotten: 0, digests: vec![first] }
    }

    pub fn mark(&self) -> VersionHash {
        let digest = self.digests.last().copied().unwrap_or_default();
        VersionHash { version: self.forgotten + self.digests.len() as u64, digest }
    }

    pub fn push(&mut self, event: &impl Serialize) {
        self.digests.push(self.mark().digest.chain(event));
    }

    pub fn remembered(&self) -> usize {
        self.digests.len()
    }

    /// Call this only when every host of the job has reported on the newest version. An older mark
    /// is then of a node that was no host, and so has no process that the job wants.
    ///
    /// Returns the bytes that it frees.
    pub fn forget(&mut self) -> usize {
        let count = self.digests.drain(..self.digests.len().saturating_sub(1)).len();
        self.forgotten += count as u64;
        count * size_of::<Digest>()
    }

    /// Whether the chain agrees with `mark`, as far as it remembers.
    pub fn extends(&self, mark: VersionHash) -> bool {
        let at = mark.version.checked_sub(self.forgotten + 1);
        at.is_none_or(|at| self.digests.get(at as usize) == Some(&mark.digest))
    }
}

/// A whole chain is a plain list, as in version 1 of the registrars' log. Any other starts with an
/// empty list.
impl Serialize for Chain {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.forgotten {
            0 => self.digests.serialize(serializer),
            forgotten => (Vec::<Digest>::new(), (forgotten, &self.digests)).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Chain {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, ChainVisitor)
    }
}

struct ChainVisitor;

impl<'de> Visitor<'de> for ChainVisitor {
    type Value = Chain;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a chain of hashes")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Chain, A::Error> {
        let whole = parts.next_element::<Vec<Digest>>()?.filter(|digests| !digests.is_empty());
        let (forgotten, digests) = match whole {
            Some(digests) => (0, digests),
            None => parts.next_element()?.ok_or_else(|| de::Error::invalid_length(1, &self))?,
        };
        Ok(Chain { forgotten, digests })
    }
}

#[cfg(test)]
mod tests {
    use causeway_wire::codec;

    use super::*;

    #[test]
    fn a_shortened_chain_counts_on_and_still_tells_a_fork() {
        let mut chain = Chain::new(Digest::default());
        let early = chain.mark();
        chain.push(&1);
        let mut fork = chain.clone();
        chain.forget();
        chain.push(&2);
        fork.push(&3);
        let (chain, after): (Chain, u8) = codec::decode(&codec::encode(&(chain, 7u8))).unwrap();
        assert_eq!((chain.mark().version, after), (3, 7));
        assert!(chain.extends(early) && chain.extends(chain.mark()));
        assert!(!chain.extends(fork.mark()));
    }
}
