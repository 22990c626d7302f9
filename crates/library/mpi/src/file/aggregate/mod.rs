//! Collective reads and writes of finely interleaved data, in two phases.
//!
//! With no file locks, a rank cannot read, patch and write back a stretch that others write to, so
//! alone it would make one system call for each run. A reader would take in everybody's bytes. Instead
//! a few ranks each own stripes of the file, use them in long runs, and exchange the pieces with the rest.

mod plan;
mod stride;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

pub use plan::Plan;
pub use stride::Stride;

use super::View;
use super::descriptor::{Descriptor, Run};
use crate::collective::{agree, exchange};
use crate::{Buffer, Class, Communicator, Error, Result};

/// An answer to a reader starts with the class of the owner's error, and where it found the file to end.
const ANSWER_HEADER_BYTES: usize = 16;

/// One rank's part in a collective call.
#[derive(Clone, Copy)]
pub struct Access<'a> {
    pub communicator: &'a Arc<Communicator>,
    pub descriptor: &'a Descriptor,
    pub view: &'a View,
    /// Where the data starts among the view's bytes.
    pub visible: usize,
    pub data: &'a Buffer,
}

impl Access<'_> {
    /// The data of a round, and where that is in the file, in pieces that each have one owner.
    fn deal(&self, plan: &Plan, round: usize) -> (Buffer, Vec<Stride>) {
        let start = (round * plan.chunk_bytes).min(self.data.len());
        let chunk = self.data.slice(start, plan.chunk_bytes.min(self.data.len() - start));
        let mut pieces = Vec::new();
        for stride in self.view.strides(self.visible + start..self.visible + start + chunk.len()) {
            stride.split(plan.stripe_bytes, |piece| pieces.push(piece));
        }
        (chunk, pieces)
    }

    /// No rank returns before all the data is written, so each finds its own, and so does whoever it tells.
    pub fn write(&self, plan: &Plan) -> Result<()> {
        let mut outcome = Ok(());
        for round in 0..plan.rounds {
            let (chunk, pieces) = self.deal(plan, round);
            let lists = pack(plan, &pieces, &chunk.bytes());
            let received = exchange(self.communicator, &plan.owners, lists, &plan.clients)?;
            for (runs, bytes) in join(&received, plan.stripe_bytes) {
                outcome = outcome.and(self.descriptor.write(&runs, &bytes));
            }
        }
        agree(self.communicator, outcome)
    }

    /// Gives the number of bytes read, which is short only at the end of the file.
    pub fn read(&self, plan: &Plan) -> Result<usize> {
        let (mut outcome, mut done) = (Ok(()), 0);
        for round in 0..plan.rounds {
            let (chunk, pieces) = self.deal(plan, round);
            let mut lists = vec![Vec::new(); plan.owners.len()];
            pieces.iter().for_each(|piece| piece.encode(&mut lists[plan.owner_of(piece.offset)]));
            let asked = exchange(self.communicator, &plan.owners, lists, &plan.clients)?;
            let (answers, read) = self.answer(&asked, plan.stripe_bytes);
            let answers = exchange(self.communicator, &plan.clients, answers, &plan.owners)?;
            outcome = outcome.and(read);
            if outcome.is_ok() && done == round * plan.chunk_bytes {
                outcome = chunk
                    .modify(|into| collect(plan, &pieces, &answers, into))
                    .map(|read| done += read);
            }
        }
        outcome.map(|()| done)
    }

    /// Reads each stripe that is asked for once, and gives each client its pieces in the order of its list.
    fn answer(&self, lists: &[Vec<u8>], stripe_bytes: u64) -> (Vec<Vec<u8>>, Result<()>) {
        let (mut answers, mut stripes) = (Vec::new(), Stripes::default());
        for (client, mut list) in lists.iter().map(Vec::as_slice).enumerate() {
            let mut length = ANSWER_HEADER_BYTES;
            while let Some(piece) = Stride::decode(&mut list) {
                stripes.add(stripe_bytes, piece, (client, length));
                length += piece.bytes();
            }
            answers.push(vec![0; length]);
        }
        let (mut outcome, mut file_end, mut buffer) = (Ok(()), u64::MAX, Vec::new());
        for (span, pieces) in stripes.each() {
            buffer.resize((span.end - span.start) as usize, 0);
            match self.descriptor.read(&[(span.start, buffer.len())], &mut buffer) {
                Ok(read) if read < buffer.len() => {
                    file_end = file_end.min(span.start + read as u64)
                }
                read => outcome = outcome.and(read.map(drop)),
            }
            for (piece, (client, at)) in pieces {
                let into = answers[client][at..].chunks_exact_mut(piece.length);
                piece
                    .places(span.start)
                    .zip(into)
                    .for_each(|(from, into)| into.copy_from_slice(&buffer[from]));
            }
        }
        let header = [outcome.as_ref().err().map_or(0, |error| error.class() as u64), file_end];
        for answer in &mut answers {
            answer[..ANSWER_HEADER_BYTES]
                .copy_from_slice(header.map(u64::to_ne_bytes).as_flattened());
        }
        (answers, outcome)
    }
}

/// Pieces by their stripe, each with something of its own.
struct Stripes<T>(BTreeMap<u64, Vec<(Stride, T)>>);

impl<T> Default for Stripes<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> Stripes<T> {
    fn add(&mut self, stripe_bytes: u64, piece: Stride, own: T) {
        self.0.entry(piece.offset / stripe_bytes).or_default().push((piece, own));
    }

    /// In the file's order, with the bytes that each one's pieces span.
    fn each(self) -> impl Iterator<Item = (Range<u64>, Vec<(Stride, T)>)> {
        self.0.into_values().map(|pieces| {
            let start = pieces.iter().map(|(piece, _)| piece.offset).min().unwrap_or_default();
            (start..pieces.iter().map(|(piece, _)| piece.end()).max().unwrap_or_default(), pieces)
        })
    }
}

/// For each owner, its pieces, each followed by its bytes.
fn pack(plan: &Plan, pieces: &[Stride], mut bytes: &[u8]) -> Vec<Vec<u8>> {
    let mut lists = vec![Vec::new(); plan.owners.len()];
    for piece in pieces {
        let list = &mut lists[plan.owner_of(piece.offset)];
        piece.encode(list);
        list.extend(bytes.split_off(..piece.bytes()).expect("the pieces add up to the data"));
    }
    lists
}

/// For each stripe, the longest runs that the pieces make, and their bytes.
fn join(lists: &[Vec<u8>], stripe_bytes: u64) -> impl Iterator<Item = (Vec<Run>, Vec<u8>)> {
    let mut stripes = Stripes::default();
    for mut list in lists.iter().map(Vec::as_slice) {
        while let Some(piece) = Stride::decode(&mut list) {
            stripes.add(
                stripe_bytes,
                piece,
                list.split_off(..piece.bytes()).expect("a piece has its bytes"),
            );
        }
    }
    stripes.each().map(|(span, pieces)| {
        let length = (span.end - span.start) as usize;
        let (mut buffer, mut is_given) = (vec![0; length], vec![false; length]);
        for (piece, bytes) in pieces {
            for (into, from) in piece.places(span.start).zip(bytes.chunks_exact(piece.length)) {
                buffer[into.clone()].copy_from_slice(from);
                is_given[into].fill(true);
            }
        }
        if is_given == vec![true; length] {
            return (vec![(span.start, length)], buffer);
        }
        let (mut runs, mut at, mut kept) = (Vec::new(), 0, 0);
        for alike in is_given.chunk_by(PartialEq::eq) {
            if alike[0] {
                runs.push((span.start + at as u64, alike.len()));
                buffer.copy_within(at..at + alike.len(), kept);
                kept += alike.len();
            }
            at += alike.len();
        }
        buffer.truncate(kept);
        (runs, buffer)
    })
}

/// Puts the owners' answers in the reader's order, up to the end of the file, and counts the bytes.
fn collect(plan: &Plan, pieces: &[Stride], answers: &[Vec<u8>], into: &mut [u8]) -> Result<usize> {
    let (mut rests, mut file_end, mut done) = (Vec::new(), u64::MAX, 0);
    for (answer, owner) in answers.iter().zip(&plan.owners) {
        let (header, rest) = answer.split_at(ANSWER_HEADER_BYTES);
        let [class, end] = [0, 1].map(|word| u64::from_ne_bytes(header.as_chunks().0[word]));
        if let Some(class) = Class::from_number(class as i32) {
            return Err(Error::new(
                class,
                format!("rank {owner} could not read the file for this one"),
            ));
        }
        file_end = file_end.min(end);
        rests.push(rest);
    }
    for piece in pieces {
        let bytes = rests[plan.owner_of(piece.offset)]
            .split_off(..piece.bytes())
            .expect("all was answered");
        let found = piece.bytes_before(file_end);
        into[done..done + found].copy_from_slice(&bytes[..found]);
        done += found;
        if found < bytes.len() {
            break;
        }
    }
    Ok(done)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interleaved_runs_become_one_run_a_stripe() {
        let (stripe_bytes, owners) = (1 << 20, vec![0, 1]);
        let plan = Plan { chunk_bytes: 4, rounds: 1, owners, stripe_bytes, clients: vec![0, 1] };
        let deal = |offset, bytes: &[u8]| {
            let mut pieces = Vec::new();
            Stride { offset, length: 2, count: 2, step: 4 }
                .split(stripe_bytes, |piece| pieces.push(piece));
            pack(&plan, &pieces, bytes)
        };
        let start = stripe_bytes - 3;
        let (even, odd) = (deal(start, b"abef"), deal(start + 2, b"cdgh"));
        let stripe = |owner: usize| -> Vec<_> {
            join(&[even[owner].clone(), odd[owner].clone()], stripe_bytes).collect()
        };
        assert_eq!(stripe(0), [(vec![(start, 3)], b"abc".to_vec())]);
        assert_eq!(stripe(1), [(vec![(stripe_bytes, 5)], b"defgh".to_vec())]);
    }

    #[test]
    fn interleaved_pieces_become_long_runs_and_holes_stay() {
        let list = |offset, bytes: &[u8]| {
            let mut list = Vec::new();
            Stride { offset, length: 2, count: 2, step: 4 }.encode(&mut list);
            [list, bytes.to_vec()].concat()
        };
        let lists = [list(1, b"abef"), list(3, b"cdgh"), list(10, b"ijkl"), list(16, b"mnop")];
        let joined: Vec<_> = join(&lists, 16).collect();
        assert_eq!(joined[0], (vec![(1, 8), (10, 2), (14, 2)], b"abcdefghijkl".to_vec()));
        assert_eq!(joined[1..], [(vec![(16, 2), (20, 2)], b"mnop".to_vec())]);
    }
}
