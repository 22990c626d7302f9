//! A list that can forget items while the rest keep their numbers.

use std::collections::BTreeMap;
use std::fmt;
use std::marker::PhantomData;

use causeway_wire::codec;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Stands where a plain list has its length.
const THINNED: u64 = u64::MAX;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Numbered<T> {
    count: usize,
    kept: BTreeMap<usize, T>,
}

impl<T> Default for Numbered<T> {
    fn default() -> Self {
        Self { count: 0, kept: BTreeMap::new() }
    }
}

impl<T: Serialize> Numbered<T> {
    /// All that it has ever held.
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn is_whole(&self) -> bool {
        self.kept.len() == self.count
    }

    pub fn get(&self, number: usize) -> Option<&T> {
        self.kept.get(&number)
    }

    /// The items from this number on that are not forgotten.
    pub fn since(&self, number: usize) -> impl DoubleEndedIterator<Item = &T> {
        self.kept.range(number..).map(|(_, item)| item)
    }

    /// Returns the bytes that the items take.
    pub fn extend(&mut self, items: impl IntoIterator<Item = T>) -> usize {
        let add = |item| {
            let bytes = codec::encode(&item).len();
            self.kept.insert(self.count, item);
            self.count += 1;
            bytes
        };
        items.into_iter().map(add).sum()
    }

    /// Goes back to having held only `count` items. Returns the bytes that it frees.
    pub fn truncate(&mut self, count: usize) -> usize {
        self.count = self.count.min(count);
        self.retain(|number, _| number < count)
    }

    /// Returns the bytes that it frees.
    pub fn retain(&mut self, mut is_wanted: impl FnMut(usize, &T) -> bool) -> usize {
        let forgotten = self.kept.extract_if(.., |&number, item| !is_wanted(number, item));
        forgotten.map(|(_, item)| codec::encode(&item).len()).sum()
    }
}

/// A whole one is a plain list, as in versions 1 and 2 of the registrars' log.
impl<T: Serialize> Serialize for Numbered<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.is_whole() {
            serializer.collect_seq(self.kept.values())
        } else {
            (THINNED, (self.count, &self.kept)).serialize(serializer)
        }
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Numbered<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(usize::MAX, NumberedVisitor(PhantomData))
    }
}

struct NumberedVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for NumberedVisitor<T> {
    type Value = Numbered<T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a numbered list")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Self::Value, A::Error> {
        let short = || de::Error::invalid_length(0, &self);
        let (count, kept) = match parts.next_element::<u64>()?.ok_or_else(short)? {
            THINNED => parts.next_element()?.ok_or_else(short)?,
            length => {
                let item = |number| Ok((number, parts.next_element()?.ok_or_else(short)?));
                (length as usize, (0..length as usize).map(item).collect::<Result<_, _>>()?)
            }
        };
        Ok(Numbered { count, kept })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_reads_a_plain_list_and_counts_on_after_forgetting() {
        let mut list: Numbered<u8> = codec::decode(&codec::encode(&vec![5u8, 6, 7])).unwrap();
        assert_eq!(list.retain(|number, _| number == 1), 2);
        let (mut list, after): (Numbered<u8>, u8) =
            codec::decode(&codec::encode(&(list, 9u8))).unwrap();
        list.extend([8]);
        assert_eq!((list.get(0), list.get(1), list.get(3), after), (None, Some(&6), Some(&8), 9));
    }
}
