//! Fortran's texts, which are padded with blanks to a length that is passed apart.

use std::ffi::c_char;

use causeway_mpi::Result;

use super::binding::{Context, FromFortran, Interface};
use super::markers::is;
use crate::argument::{In, Out, Text};
use crate::environment::VERSION_BYTES;
use crate::kind::{
    ArgumentLists, Arguments, ErrorText, InfoKey, List, ObjectName, VersionText, Word,
};

/// An array of texts. A single text is the first of one.
#[derive(Clone, Copy)]
struct Padded {
    address: usize,
    length: usize,
    interface: Interface,
}

impl Padded {
    fn new(address: usize, context: &mut Context) -> Self {
        Self { address, length: context.next_text_length(), interface: context.interface }
    }

    /// # Safety
    /// The array has an item at `position`.
    unsafe fn text<'a>(self, position: usize) -> &'a [u8] {
        if self.length == 0 {
            return &[];
        }
        let start = (self.address + position * self.length) as *const u8;
        // SAFETY: see above.
        let padded = unsafe { std::slice::from_raw_parts(start, self.length) };
        &padded[..padded.iter().rposition(|&byte| byte != b' ').map_or(0, |last| last + 1)]
    }

    /// # Safety
    /// As for [`Self::text`].
    unsafe fn word<'a>(self, position: usize) -> &'a [u8] {
        // SAFETY: see above.
        let text = unsafe { self.text(position) };
        &text[text.iter().take_while(|&&byte| byte == b' ').count()..]
    }

    /// Every `stride`th argument from `first` on, up to a blank one. Those of MPICH's `mpi_f08` keep their
    /// leading blanks, which the standard strips.
    ///
    /// # Safety
    /// There is such a blank item.
    unsafe fn until_blank(self, first: usize, stride: usize) -> Words {
        let read = if self.interface == Interface::F08 { Self::text } else { Self::word };
        // SAFETY: see above.
        let words = (first..).step_by(stride).map(|position| unsafe { read(self, position) });
        Pointers::to(words.take_while(|word| !word.is_empty()).map(terminated))
    }
}

fn terminated(text: &[u8]) -> Vec<u8> {
    [text, &[0]].concat()
}

/// C's array of pointers, which ends in a null one, and what they point to.
pub struct Pointers<T> {
    addresses: Vec<usize>,
    _targets: Vec<T>,
}

type Words = Pointers<Vec<u8>>;

/// Memory that stays where it is when its owner moves.
pub trait OnHeap {
    fn address(&self) -> usize;
}

impl OnHeap for Vec<u8> {
    fn address(&self) -> usize {
        self.as_ptr() as usize
    }
}

impl<T> OnHeap for Pointers<T> {
    fn address(&self) -> usize {
        self.addresses.as_ptr() as usize
    }
}

impl<T: OnHeap> OnHeap for Option<T> {
    fn address(&self) -> usize {
        self.as_ref().map_or(0, T::address)
    }
}

impl<T: OnHeap> Pointers<T> {
    fn to(targets: impl Iterator<Item = T>) -> Self {
        let targets = Vec::from_iter(targets);
        Self { addresses: targets.iter().map(T::address).chain([0]).collect(), _targets: targets }
    }
}

/// Kinds that are copied into C's form, each by an expression of the array and the call's `Length`.
macro_rules! inward {
    ($($kind:ty as $held:ty, $inner:ident: |$array:ident, $length:pat_param| $copy:expr;)*) => {$(
        impl FromFortran for $kind {
            const TEXTS: usize = 1;
            type Given = usize;
            type Held = $held;

            unsafe fn take(given: usize, context: &mut Context) -> $held {
                let ($array, $length) = (Padded::new(given, context), context.length);
                // SAFETY: the caller vouches for the array.
                unsafe { $copy }
            }

            fn lend(held: &mut $held) -> Self::Inner {
                // SAFETY: what is held has C's form, and outlives the call.
                unsafe { $inner::new(held.address()) }
            }
        }
    )*};
}

inward! {
    Text as Vec<u8>, Text: |array, _| terminated(array.text(0));
    Word as Vec<u8>, Text: |array, _| terminated(array.word(0));
    In<List<Word>> as Words, In: |array, length| Pointers::to((0..length).map(|at| terminated(array.word(at))));
    Arguments as Option<Words>, In: |array, _| {
        (!is::no_arguments(array.address)).then(|| array.until_blank(0, 1))
    };
    // The first subscript is the program's, and varies fastest.
    ArgumentLists as Option<Pointers<Words>>, In: |array, programs| {
        let lists = (0..programs).map(|program| array.until_blank(program, programs));
        (!is::no_argument_lists(array.address)).then(|| Pointers::to(lists))
    };
}

macro_rules! outward {
    ($($letter:ty),*) => {$(
        impl FromFortran for Out<$letter> {
            const TEXTS: usize = 1;
            type Given = usize;
            /// Fortran's text, its length, and room for the longest that any call gives.
            type Held = (Out<u8>, usize, Vec<u8>);

            unsafe fn take(given: usize, context: &mut Context) -> Self::Held {
                // SAFETY: the caller vouches for the address.
                (unsafe { Out::new(given) }, context.next_text_length(), vec![b' '; VERSION_BYTES])
            }

            fn lend((_, _, copy): &mut Self::Held) -> Out<c_char> {
                // SAFETY: the copy outlives the call.
                unsafe { Out::new(copy.as_mut_ptr() as usize) }
            }

            fn give_back((place, length, copy): Self::Held) -> Result<()> {
                // With no terminator the call stored nothing, and the old text stays.
                let Some(end) = copy.iter().position(|&byte| byte == 0) else { return Ok(()) };
                place.fill(copy[..end].iter().copied().chain(std::iter::repeat(b' ')).take(length))
            }
        }
    )*};
}

outward!(c_char, ErrorText, InfoKey, ObjectName, VersionText);
