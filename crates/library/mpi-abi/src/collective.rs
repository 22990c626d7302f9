//! Collective calls. Each entry describes a [`Call`], and gives its blocking, non-blocking and
//! persistent form. An argument that MPI calls insignificant on a rank is not looked at there.

use std::ops::Range;
use std::sync::Arc;

use causeway_mpi::collective::{self, Call, Reach, Root};
use causeway_mpi::op::Reducer;
use causeway_mpi::topology::Topology;
use causeway_mpi::{Buffer, Communicator, Datatype, Result, info, request};

use crate::argument::{Address, Comm, In, Out, Type, length};
use crate::datatype::wide;

macro_rules! collectives {
    ($($blocking:ident $immediate:ident $persistent:ident ($($argument:ident: $type:ty),* $(,)?)
        |$communicator:ident| $call:block)*) => {$(calls! {
        fn $blocking[c]($($argument: $type,)* comm: Comm) on comm {
            let $communicator = &comm.get()?;
            collective::run($communicator, $call)
        }

        fn $immediate[c]($($argument: $type,)* comm: Comm, request: Out<RequestHandle>) on comm {
            let $communicator = &comm.get()?;
            start($communicator, $call, request)
        }

        fn $persistent[c]($($argument: $type,)* comm: Comm, hints: InfoHandle, request: Out<RequestHandle>) on comm {
            let $communicator = &comm.get()?;
            persist($communicator, $call, hints, request)
        }
    })*};
}

fn start(communicator: &Arc<Communicator>, call: Call, request: Out<i32>) -> Result<()> {
    request.checked()?.set(request::post(|engine| collective::start(engine, communicator, call))?)
}

fn persist(
    communicator: &Arc<Communicator>,
    call: Call,
    hints: i32,
    request: Out<i32>,
) -> Result<()> {
    info::hints(hints)?;
    request.checked()?.set(collective::persistent(communicator.clone(), call)?)
}

/// One buffer, as a call's three arguments give it.
#[derive(Clone, Copy)]
struct Whole(Address, i64, Type);

impl Whole {
    fn new(address: Address, count: impl Into<i64>, datatype: Type) -> Whole {
        Whole(address, count.into(), datatype)
    }

    fn buffer(self) -> Result<Buffer> {
        self.0.buffer(self.1, self.2)
    }

    /// `None` for `MPI_IN_PLACE`.
    fn input(self) -> Result<Option<Buffer>> {
        (!self.0.is_in_place()).then(|| self.buffer()).transpose()
    }
}

/// A buffer with a piece for each peer.
trait Pieces: Copy {
    fn address(self) -> Address;
    fn buffers(self, peers: usize) -> Result<Vec<Buffer>>;
}

/// Pieces that all have one datatype, and so are ranges of one packed view.
trait Ranges: Copy {
    fn address(self) -> Address;
    fn ranges(self, peers: usize) -> Result<(Buffer, Vec<Range<usize>>)>;
}

impl<T: Ranges> Pieces for T {
    fn address(self) -> Address {
        Ranges::address(self)
    }

    fn buffers(self, peers: usize) -> Result<Vec<Buffer>> {
        let (all, ranges) = self.ranges(peers)?;
        Ok(ranges.into_iter().map(|range| all.slice(range.start, range.len())).collect())
    }
}

/// Equal pieces, one after the other.
impl Ranges for Whole {
    fn address(self) -> Address {
        self.0
    }

    fn ranges(self, peers: usize) -> Result<(Buffer, Vec<Range<usize>>)> {
        let (count, datatype) = (length(self.1)?, self.2.committed()?);
        let all = self.0.buffer_at(0, count.saturating_mul(peers), &datatype)?;
        let bytes = all.len() / peers.max(1);
        Ok((all, (0..peers).map(|peer| peer * bytes..(peer + 1) * bytes).collect()))
    }
}

/// The arguments of a `v` call.
#[derive(Clone, Copy)]
struct Varied<C, D>(Address, In<C>, In<D>, Type);

impl<C: Copy + Into<i64>, D: Copy + TryInto<i64>> Ranges for Varied<C, D> {
    fn address(self) -> Address {
        self.0
    }

    fn ranges(self, peers: usize) -> Result<(Buffer, Vec<Range<usize>>)> {
        let places = places(self.1, self.2, peers)?;
        let used = || places.iter().filter(|(_, count)| *count > 0);
        let first = used().map(|&(at, _)| at).min().unwrap_or(0);
        let ends = used().map(|&(at, count)| at.abs_diff(first).saturating_add(count as u64));
        let datatype = self.3.committed()?;
        let offset = first.wrapping_mul(datatype.extent()) as isize;
        let all = self.0.buffer_at(offset, ends.max().unwrap_or(0) as usize, &datatype)?;
        let range = |&(at, count): &(i64, usize)| {
            let start = if count > 0 { at.abs_diff(first) as usize } else { 0 };
            start * datatype.size()..(start + count) * datatype.size()
        };
        Ok((all, places.iter().map(range).collect()))
    }
}

/// Each piece's displacement and count.
fn places(
    counts: In<impl Copy + Into<i64>>,
    displacements: In<impl Copy + TryInto<i64>>,
    peers: usize,
) -> Result<Vec<(i64, usize)>> {
    let both = displacements.slice(peers)?.iter().zip(counts.slice(peers)?);
    // An address is 64 bits wide, so the conversion cannot fail.
    both.map(|(&at, &count)| Ok((at.try_into().unwrap_or(0), length(count.into())?))).collect()
}

/// The arguments of a `w` call, whose displacements count bytes.
#[derive(Clone, Copy)]
struct Typed<C, D>(Address, In<C>, In<D>, In<Type>);

impl<C: Copy + Into<i64>, D: Copy + TryInto<i64>> Pieces for Typed<C, D> {
    fn address(self) -> Address {
        self.0
    }

    fn buffers(self, peers: usize) -> Result<Vec<Buffer>> {
        let piece = |((at, count), datatype): ((i64, usize), &Type)| match count {
            0 => Ok(Buffer::default()),
            _ => self.0.buffer_at(at as isize, count, &datatype.committed()?),
        };
        places(self.1, self.2, peers)?.into_iter().zip(self.3.slice(peers)?).map(piece).collect()
    }
}

fn by_rank(pieces: impl Pieces, communicator: &Communicator) -> Result<Vec<(i32, Buffer)>> {
    Ok((0..).zip(pieces.buffers(communicator.peers().size())?).collect())
}

fn check_apart(aliased: bool) -> Result<()> {
    ensure!(!aliased, Buffer, "the send and the receive buffer are the same; use MPI_IN_PLACE");
    Ok(())
}

type Sides = [Vec<(i32, Buffer)>; 2];

/// For a gather or a scatter: what this rank exchanges with the root, and the root with everyone.
fn rooted(communicator: &Communicator, root: i32, own: Whole, all: impl Pieces) -> Result<Sides> {
    Ok(match Root::new(communicator, root)? {
        Root::Beside => [Vec::new(), Vec::new()],
        Root::There(_) => [vec![(root, own.buffer()?)], Vec::new()],
        Root::Here if communicator.remote.is_some() => [Vec::new(), by_rank(all, communicator)?],
        Root::Here => {
            let (own, all) = (own.input()?, by_rank(all, communicator)?);
            check_apart(
                own.as_ref().is_some_and(|own| own.is_same_memory(&all[communicator.rank].1)),
            )?;
            [own.map(|own| (root, own)).into_iter().collect(), all]
        }
    })
}

fn gather(communicator: &Communicator, root: i32, own: Whole, all: impl Pieces) -> Result<Call> {
    let [sends, receives] = rooted(communicator, root, own, all)?;
    Ok(Call::Exchange { name: "gather", sends, receives, in_place: false })
}

fn scatter(communicator: &Communicator, root: i32, all: impl Pieces, own: Whole) -> Result<Call> {
    let [receives, sends] = rooted(communicator, root, own, all)?;
    Ok(Call::Exchange { name: "scatter", sends, receives, in_place: false })
}

fn allgather(communicator: &Communicator, own: Whole, all: impl Ranges) -> Result<Call> {
    let (all, blocks) = all.ranges(communicator.peers().size())?;
    let input = own.input()?;
    if let (Some(input), None) = (&input, &communicator.remote) {
        let block = &blocks[communicator.rank];
        check_apart(input.is_same_memory(&all.slice(block.start, block.len())))?;
    }
    Ok(Call::Allgather { input, all, blocks })
}

fn alltoall(communicator: &Communicator, from: impl Pieces, into: impl Pieces) -> Result<Call> {
    let in_place = from.address().is_in_place() && communicator.remote.is_none();
    let receives = by_rank(into, communicator)?;
    let sends = if in_place { receives.clone() } else { by_rank(from, communicator)? };
    check_apart(
        !in_place && sends.iter().zip(&receives).all(|(from, into)| from.1.is_same_memory(&into.1)),
    )?;
    Ok(Call::Exchange { name: "alltoall", sends, receives, in_place })
}

fn neighbours(
    communicator: &Communicator,
    from: impl FnOnce(usize) -> Result<Vec<Buffer>>,
    into: impl Pieces,
) -> Result<Call> {
    let topology = communicator.topology.as_deref();
    let topology = topology.ok_or_else(|| error!(Topology, "the communicator has no topology"))?;
    let (sources, destinations) = topology.neighbours(communicator.rank)?;
    let mut receives: Vec<_> = into
        .buffers(sources.len())?
        .into_iter()
        .zip(sources)
        .map(|(data, rank)| (rank, data))
        .collect();
    if matches!(topology, Topology::Cartesian(_)) {
        // On a short periodic axis both neighbours are one rank. What it sends downwards, which it
        // sends first, arrives from above.
        receives.chunks_mut(2).for_each(<[_]>::reverse);
    }
    let sends = from(destinations.len())?
        .into_iter()
        .zip(destinations)
        .map(|(data, rank)| (rank, data))
        .collect();
    Ok(Call::Exchange { name: "neighbour", sends, receives, in_place: false })
}

fn reduction(reach: Reach, from: Whole, into: Whole, op: i32) -> Result<Call> {
    let (reducer, input, output) = (Reducer::new(op, from.2.0)?, from.input()?, into.buffer()?);
    // Both may be `MPI_BOTTOM`. The first rank of an exclusive scan has no output, but must fail too.
    let both_used = !output.is_empty() || matches!(reach, Reach::Scan { .. }) && from.1 > 0;
    check_apart(
        both_used
            && from.0.value() == into.0.value()
            && from.0.value() != 0
            && input.as_ref().is_some_and(|input| !input.is_empty()),
    )?;
    Ok(Call::Reduce { reach, input, output, reducer })
}

fn reduce(
    communicator: &Communicator,
    root: i32,
    from: Whole,
    into: Address,
    op: i32,
) -> Result<Call> {
    let root = Root::new(communicator, root)?;
    let gives = matches!(root, Root::There(_)) || communicator.remote.is_none();
    ensure!(
        root == Root::Here || !gives || !from.0.is_in_place(),
        Buffer,
        "only the root may use MPI_IN_PLACE"
    );
    if root == Root::Beside {
        return Ok(Call::Exchange {
            name: "reduce",
            sends: Vec::new(),
            receives: Vec::new(),
            in_place: false,
        });
    }
    let into = Whole(into, if root == Root::Here { from.1 } else { 0 }, from.2);
    let from = if gives { from } else { Whole(into.0, 0, from.2) };
    reduction(Reach::One(root), from, into, op)
}

fn reduce_scatter(
    communicator: &Communicator,
    from: Address,
    into: Address,
    counts: Vec<i64>,
    datatype: Type,
    op: i32,
) -> Result<Call> {
    let item: Datatype = datatype.committed()?;
    let lengths = counts.iter().map(|&count| Ok(length(count)?.saturating_mul(item.size())));
    let reach = Reach::Scatter(lengths.collect::<Result<_>>()?);
    let total = counts.iter().fold(0i64, |total, &count| total.saturating_add(count));
    let kept = if from.is_in_place() { total } else { counts[communicator.rank] };
    reduction(reach, Whole(from, total, datatype), Whole(into, kept, datatype), op)
}

fn scan(
    communicator: &Communicator,
    inclusive: bool,
    from: Whole,
    into: Address,
    op: i32,
) -> Result<Call> {
    communicator.check_intra()?;
    let unused = !inclusive && communicator.rank == 0 && !from.0.is_in_place();
    reduction(
        Reach::Scan { inclusive },
        from,
        Whole(into, if unused { 0 } else { from.1 }, from.2),
        op,
    )
}

calls! {
    fn MPI_Ibarrier(comm: Comm, request: Out<RequestHandle>) on comm {
        start(&comm.get()?, Call::Barrier, request)
    }

    fn MPI_Barrier_init(comm: Comm, hints: InfoHandle, request: Out<RequestHandle>) on comm {
        persist(&comm.get()?, Call::Barrier, hints, request)
    }
}

collectives! {
    MPI_Bcast MPI_Ibcast MPI_Bcast_init(data: Address, count: Count, datatype: Type, root: Rank) |communicator| {
        let root = Root::new(communicator, root)?;
        let data = if root == Root::Beside { Buffer::default() } else { data.buffer(count, datatype)? };
        Call::Broadcast { root, data }
    }

    MPI_Gather MPI_Igather MPI_Gather_init(
        from: Address, count: Count, from_type: Type, into: Address, each: Count, into_type: Type, root: Rank,
    ) |communicator| {
        gather(communicator, root, Whole::new(from, count, from_type), Whole::new(into, each, into_type))?
    }

    MPI_Gatherv MPI_Igatherv MPI_Gatherv_init(
        from: Address, count: Count, from_type: Type,
        into: Address, counts: In<Count>, places: In<Displacement>, into_type: Type, root: Rank,
    ) |communicator| {
        gather(communicator, root, Whole::new(from, count, from_type), Varied(into, counts, places, into_type))?
    }

    MPI_Scatter MPI_Iscatter MPI_Scatter_init(
        from: Address, each: Count, from_type: Type, into: Address, count: Count, into_type: Type, root: Rank,
    ) |communicator| {
        scatter(communicator, root, Whole::new(from, each, from_type), Whole::new(into, count, into_type))?
    }

    MPI_Scatterv MPI_Iscatterv MPI_Scatterv_init(
        from: Address, counts: In<Count>, places: In<Displacement>, from_type: Type,
        into: Address, count: Count, into_type: Type, root: Rank,
    ) |communicator| {
        scatter(communicator, root, Varied(from, counts, places, from_type), Whole::new(into, count, into_type))?
    }

    MPI_Allgather MPI_Iallgather MPI_Allgather_init(
        from: Address, count: Count, from_type: Type, into: Address, each: Count, into_type: Type,
    ) |communicator| {
        allgather(communicator, Whole::new(from, count, from_type), Whole::new(into, each, into_type))?
    }

    MPI_Allgatherv MPI_Iallgatherv MPI_Allgatherv_init(
        from: Address, count: Count, from_type: Type,
        into: Address, counts: In<Count>, places: In<Displacement>, into_type: Type,
    ) |communicator| {
        allgather(communicator, Whole::new(from, count, from_type), Varied(into, counts, places, into_type))?
    }

    MPI_Alltoall MPI_Ialltoall MPI_Alltoall_init(
        from: Address, from_each: Count, from_type: Type, into: Address, into_each: Count, into_type: Type,
    ) |communicator| {
        alltoall(communicator, Whole::new(from, from_each, from_type), Whole::new(into, into_each, into_type))?
    }

    MPI_Alltoallv MPI_Ialltoallv MPI_Alltoallv_init(
        from: Address, from_counts: In<Count>, from_places: In<Displacement>, from_type: Type,
        into: Address, into_counts: In<Count>, into_places: In<Displacement>, into_type: Type,
    ) |communicator| {
        let from = Varied(from, from_counts, from_places, from_type);
        alltoall(communicator, from, Varied(into, into_counts, into_places, into_type))?
    }

    MPI_Alltoallw MPI_Ialltoallw MPI_Alltoallw_init(
        from: Address, from_counts: In<Count>, from_places: In<Displacement>, from_types: In<PerPeer<Type>>,
        into: Address, into_counts: In<Count>, into_places: In<Displacement>, into_types: In<PerPeer<Type>>,
    ) |communicator| {
        let from = Typed(from, from_counts, from_places, from_types);
        alltoall(communicator, from, Typed(into, into_counts, into_places, into_types))?
    }

    MPI_Reduce MPI_Ireduce MPI_Reduce_init(
        from: Address, into: Address, count: Count, datatype: Type, op: OpHandle, root: Rank,
    ) |communicator| {
        reduce(communicator, root, Whole::new(from, count, datatype), into, op)?
    }

    MPI_Allreduce MPI_Iallreduce MPI_Allreduce_init(
        from: Address, into: Address, count: Count, datatype: Type, op: OpHandle,
    ) |communicator| {
        reduction(Reach::All, Whole::new(from, count, datatype), Whole::new(into, count, datatype), op)?
    }

    MPI_Reduce_scatter MPI_Ireduce_scatter MPI_Reduce_scatter_init(
        from: Address, into: Address, counts: In<Count>, datatype: Type, op: OpHandle,
    ) |communicator| {
        let counts = counts.widened(communicator.size())?;
        reduce_scatter(communicator, from, into, counts, datatype, op)?
    }

    MPI_Reduce_scatter_block MPI_Ireduce_scatter_block MPI_Reduce_scatter_block_init(
        from: Address, into: Address, each: Count, datatype: Type, op: OpHandle,
    ) |communicator| {
        reduce_scatter(communicator, from, into, vec![wide(each); communicator.size()], datatype, op)?
    }

    MPI_Scan MPI_Iscan MPI_Scan_init(from: Address, into: Address, count: Count, datatype: Type, op: OpHandle) |communicator| {
        scan(communicator, true, Whole::new(from, count, datatype), into, op)?
    }

    MPI_Exscan MPI_Iexscan MPI_Exscan_init(from: Address, into: Address, count: Count, datatype: Type, op: OpHandle) |communicator| {
        scan(communicator, false, Whole::new(from, count, datatype), into, op)?
    }

    MPI_Neighbor_allgather MPI_Ineighbor_allgather MPI_Neighbor_allgather_init(
        from: Address, count: Count, from_type: Type, into: Address, each: Count, into_type: Type,
    ) |communicator| {
        let from = |peers| Ok(vec![from.buffer(count, from_type)?; peers]);
        neighbours(communicator, from, Whole::new(into, each, into_type))?
    }

    MPI_Neighbor_allgatherv MPI_Ineighbor_allgatherv MPI_Neighbor_allgatherv_init(
        from: Address, count: Count, from_type: Type,
        into: Address, counts: In<Count>, places: In<Displacement>, into_type: Type,
    ) |communicator| {
        let from = |peers| Ok(vec![from.buffer(count, from_type)?; peers]);
        neighbours(communicator, from, Varied(into, counts, places, into_type))?
    }

    MPI_Neighbor_alltoall MPI_Ineighbor_alltoall MPI_Neighbor_alltoall_init(
        from: Address, from_each: Count, from_type: Type, into: Address, into_each: Count, into_type: Type,
    ) |communicator| {
        let from = |peers| Whole::new(from, from_each, from_type).buffers(peers);
        neighbours(communicator, from, Whole::new(into, into_each, into_type))?
    }

    MPI_Neighbor_alltoallv MPI_Ineighbor_alltoallv MPI_Neighbor_alltoallv_init(
        from: Address, from_counts: In<Count>, from_places: In<Displacement>, from_type: Type,
        into: Address, into_counts: In<Count>, into_places: In<Displacement>, into_type: Type,
    ) |communicator| {
        let from = |peers| Varied(from, from_counts, from_places, from_type).buffers(peers);
        neighbours(communicator, from, Varied(into, into_counts, into_places, into_type))?
    }

    MPI_Neighbor_alltoallw MPI_Ineighbor_alltoallw MPI_Neighbor_alltoallw_init(
        from: Address, from_counts: In<Count>, from_places: In<i64>, from_types: In<PerDestination<Type>>,
        into: Address, into_counts: In<Count>, into_places: In<i64>, into_types: In<PerSource<Type>>,
    ) |communicator| {
        let from = |peers| Typed(from, from_counts, from_places, from_types).buffers(peers);
        neighbours(communicator, from, Typed(into, into_counts, into_places, into_types))?
    }
}
