//! Types are checked against the standard's own definition: a flat list of offsets.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::*;

fn named(name: &str) -> Datatype {
    Datatype::named(name).unwrap()
}

/// A type, with the offset and size of each of its elements.
struct Modelled(Datatype, Vec<(i64, usize)>);

impl Modelled {
    fn placed(&self, count: usize, at: i64) -> Vec<(i64, usize)> {
        let items = (0..count as i64).map(|item| at + item * self.0.extent());
        items
            .flat_map(|base| self.1.iter().map(move |&(offset, size)| (base + offset, size)))
            .collect()
    }
}

fn random_type(random: &mut StdRng, depth: u32) -> Modelled {
    if depth == 0 {
        let (name, elements) = [
            ("MPI_CHAR", vec![(0, 1)]),
            ("MPI_INT", vec![(0, 4)]),
            ("MPI_DOUBLE", vec![(0, 8)]),
            ("MPI_SHORT_INT", vec![(0, 2), (4, 4)]),
        ][random.random_range(0..4)]
        .clone();
        return Modelled(named(name), elements);
    }
    let old = random_type(random, depth - 1);
    let (count, length) = (random.random_range(0..5), random.random_range(1..4));
    match random.random_range(0..4) {
        0 => Modelled(old.0.contiguous(count).unwrap(), old.placed(count, 0)),
        1 => {
            let stride = random.random_range(-4..5) * old.0.extent();
            let elements = (0..count as i64).flat_map(|block| old.placed(length, block * stride));
            Modelled(old.0.vector(count, length, stride).unwrap(), elements.collect())
        }
        2 => Modelled(
            old.0.resized(random.random_range(-8..8), random.random_range(-8..40)).unwrap(),
            old.1,
        ),
        _ => {
            let other = random_type(random, depth - 1);
            let (here, there) = (random.random_range(-2..3) * 4, random.random_range(-8..16) * 4);
            let blocks = [
                Block { count, displacement: here, datatype: &old.0 },
                Block { count: length, displacement: there, datatype: &other.0 },
            ];
            let elements = [old.placed(count, here), other.placed(length, there)].concat();
            Modelled(Datatype::structure(&blocks).unwrap(), elements)
        }
    }
}

fn offsets(datatype: &Datatype, range: std::ops::Range<usize>) -> Vec<i64> {
    let mut offsets = Vec::new();
    datatype.walk(range, |runs| {
        for start in (0..runs.count as i64).map(|run| runs.offset + run * runs.stride) {
            offsets.extend(start..start + runs.length as i64);
        }
    });
    offsets
}

#[test]
fn any_range_of_any_type_is_where_its_type_map_says() {
    for seed in 0..3000 {
        let mut random = StdRng::seed_from_u64(seed);
        let model = random_type(&mut random, seed as u32 % 5);
        let elements = model.placed(3, 0);
        let expected: Vec<i64> =
            elements.iter().flat_map(|&(at, size)| at..at + size as i64).collect();
        assert_eq!(3 * model.0.size(), expected.len(), "seed {seed}");
        let start = random.random_range(0..=expected.len());
        let end = random.random_range(start..=expected.len());
        assert_eq!(offsets(&model.0, start..end), expected[start..end], "seed {seed}");

        let some = random.random_range(0..=elements.len());
        let bytes = elements[..some].iter().map(|(_, size)| size).sum();
        assert_eq!(model.0.element_count(bytes), Some(some), "seed {seed}");
        assert_eq!(model.0.element_bytes(some), Some(bytes), "seed {seed}");

        // Where elements overlap, the last write wins.
        let packed: Vec<u8> = expected.iter().map(|_| random.random()).collect();
        let memory: std::collections::BTreeMap<_, _> = expected.iter().zip(&packed).collect();
        let (buffer, _) = Buffer::laid_out(3, &model.0);
        buffer.write(0, &packed[..start]);
        buffer.slice(start, packed.len() - start).write(0, &packed[start..]);
        let stored: Vec<u8> = expected.iter().map(|at| *memory[at]).collect();
        assert_eq!(buffer.to_vec(), stored, "seed {seed}");
        assert_eq!(model.0.from_external(&model.0.to_external(&packed)), packed, "seed {seed}");
    }
}

#[test]
fn types_nest_deeper_than_the_stack_could_follow() {
    let (char, short) = (named("MPI_CHAR"), named("MPI_SHORT"));
    let (mut all, mut expected, mut elements) = (char.clone(), vec![0], 1);
    for level in 1..50_000 {
        let (count, item) = (1 + usize::from(level == 100), [&char, &short][level % 2]);
        let old = Block { count, displacement: 0, datatype: &all };
        let new = Block { count: 1, displacement: 8 * level as i64 + 4096, datatype: item };
        if count == 2 {
            expected.extend(expected.clone().iter().map(|at| at + all.extent()));
        }
        expected.extend((new.displacement..).take(item.size()));
        (all, elements) = (Datatype::indexed(&[old, new]).unwrap(), count * elements + 1);
    }
    for range in [0..all.size(), 0..1, 17..299, 151..all.size() - 1] {
        assert_eq!(offsets(&all, range.clone()), expected[range]);
    }
    assert_eq!((all.element_count(3), all.element_count(2)), (Some(2), None));
    assert_eq!(all.element_bytes(elements + 2), Some(all.size() + 3));
    let packed: Vec<u8> = expected.iter().map(|&at| at as u8).collect();
    assert_eq!(all.from_external(&all.to_external(&packed)), packed);
}

#[test]
fn a_struct_is_padded_unless_a_bound_was_set() {
    let (double, char) = (named("MPI_DOUBLE"), named("MPI_CHAR"));
    let block = |displacement, datatype| Block { count: 1, displacement, datatype };
    let padded = Datatype::structure(&[block(0, &double), block(8, &char)]).unwrap();
    assert_eq!((padded.size(), padded.extent(), padded.true_bounds()), (9, 16, 0..9));
    let tight = padded.resized(0, 9).unwrap();
    assert_eq!(Datatype::structure(&[block(0, &tight)]).unwrap().extent(), 9);
    assert_eq!(named("MPI_LONG_DOUBLE_INT").extent(), 32);

    // These are the extents on MPICH 4.0.2.
    let extent = |blocks: &[Block]| Datatype::structure(blocks).unwrap().extent();
    let (point, lower) = (padded.resized(0, 16).unwrap(), named("MPI_LB"));
    assert_eq!(extent(&[block(0, &point), block(16, &double)]), 24);
    assert_eq!(extent(&[block(0, &double), block(9, &tight)]), 24);
    assert_eq!(extent(&[block(0, &double), block(9, &double)]), 17);
    assert_eq!(extent(&[block(0, &double), block(8, &char), block(-3, &lower)]), 19);
}

#[test]
fn a_type_beyond_the_address_space_is_an_error() {
    let huge = named("MPI_DOUBLE").contiguous(1 << 40).unwrap();
    assert_eq!(huge.contiguous(1 << 40).unwrap_err(), DatatypeError::TooLarge);
    assert_eq!(huge.vector(3, 1, i64::MAX).unwrap_err(), DatatypeError::TooLarge);
}

#[test]
fn the_parts_of_a_distributed_array_cover_it_once() {
    let axes = [
        DistributedAxis { size: 11, distribution: Distribution::Cyclic(Some(2)), processes: 3 },
        DistributedAxis { size: 5, distribution: Distribution::Block(None), processes: 4 },
    ];
    let part = |rank| Datatype::byte().distributed_array(rank, &axes, ArrayOrder::C).unwrap();
    let mut all: Vec<i64> =
        (0..12).map(part).flat_map(|part| offsets(&part, 0..part.size())).collect();
    all.sort();
    assert_eq!(all, (0..55).collect::<Vec<_>>());
    assert_eq!(offsets(&part(10), 0..3), [24, 29, 54]);
}

#[test]
fn external32_is_big_endian_with_a_four_byte_long() {
    let long = named("MPI_LONG");
    assert_eq!(long.to_external(&(-2i64).to_ne_bytes()), [0xff, 0xff, 0xff, 0xfe]);
    assert_eq!(long.from_external(&[0xff, 0xff, 0xff, 0xfe]), (-2i64).to_ne_bytes());
    let one = (0x3fff_u128 << 64 | 1 << 63).to_ne_bytes();
    assert_eq!(named("MPI_LONG_DOUBLE").to_external(&one), (0x3fff_u128 << 112).to_be_bytes());
}

fn reduce(reduction: Reduction, name: &str, left: &[u8], right: &[u8]) -> Vec<u8> {
    let mut right = right.to_vec();
    reduction.kernel(named(name).uniform().unwrap()).unwrap().apply(
        left,
        &mut right,
        Rounding::Nearest,
    );
    right
}

#[test]
fn real16_keeps_bits_that_a_double_loses() {
    let (one, tiny) = (0x3fff_u128 << 112, (0x3fff_u128 - 112) << 112);
    let sum = reduce(Reduction::Sum, "MPI_REAL16", &one.to_ne_bytes(), &tiny.to_ne_bytes());
    assert_eq!(sum, (one + 1).to_ne_bytes());
}

#[test]
fn bfloat16_is_the_upper_half_of_a_float() {
    let half = |value: f32| ((value.to_bits() >> 16) as u16).to_ne_bytes();
    assert_eq!(reduce(Reduction::Sum, "MPIX_BFLOAT16", &half(1.5), &half(96.0)), half(97.5));
}

#[test]
fn a_tie_in_minloc_takes_the_lower_index() {
    let pair = |value: f64, index: i32| [&value.to_ne_bytes()[..], &index.to_ne_bytes()].concat();
    let minloc = |left: Vec<u8>, right: Vec<u8>| {
        reduce(Reduction::MinLocation, "MPI_DOUBLE_INT", &left, &right)
    };
    assert_eq!(minloc(pair(1.0, 7), pair(1.0, 3)), pair(1.0, 3));
    assert_eq!(minloc(pair(0.5, 7), pair(1.0, 3)), pair(0.5, 7));
    assert!(Reduction::Sum.kernel(named("MPI_DOUBLE_INT").uniform().unwrap()).is_none());
}
