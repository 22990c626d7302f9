//! Process topologies. Ranks are never reordered: placement follows the traffic instead.

use std::sync::Arc;

use causeway_mpi::topology::{self, Axis, Edges, Graph, Grid, Topology};
use causeway_mpi::{Communicator, Result, UNDEFINED, construct};

use crate::argument::{Comm, In, Out, items};
use crate::communicator::store;

/// Two arrays that are known by their addresses.
static MARKERS: [i32; 2] = [0; 2];

#[unsafe(no_mangle)]
pub static MPI_UNWEIGHTED: &i32 = &MARKERS[0];
#[unsafe(no_mangle)]
pub static MPI_WEIGHTS_EMPTY: &i32 = &MARKERS[1];

fn is_unweighted(address: usize) -> bool {
    address == MARKERS.as_ptr() as usize
}

fn weights(list: In<i32>, count: usize) -> Result<Vec<i32>> {
    if is_unweighted(list.address()) {
        return Ok(vec![1; count]);
    }
    let empty = list.address() == &raw const MARKERS[1] as usize;
    ensure!(!empty || count == 0, Arg, "MPI_WEIGHTS_EMPTY was given for {count} edges");
    let list = list.slice(count)?.to_vec();
    ensure!(list.iter().all(|&weight| weight >= 0), Arg, "a weight is negative");
    Ok(list)
}

fn with_topology(
    comm: Comm,
    visit: impl FnOnce(&Arc<Communicator>, &Topology) -> Option<Result<()>>,
) -> Result<()> {
    let comm = comm.get()?;
    let result = comm.topology.as_ref().and_then(|topology| visit(&comm, topology));
    result.unwrap_or_else(|| Err(error!(Topology, "the communicator has no topology of this kind")))
}

fn with_grid(comm: Comm, visit: impl FnOnce(&Communicator, &Grid) -> Result<()>) -> Result<()> {
    with_topology(comm, |comm, topology| match topology {
        Topology::Cartesian(grid) => Some(visit(comm, grid)),
        _ => None,
    })
}

fn with_graph(comm: Comm, visit: impl FnOnce(&Graph) -> Result<()>) -> Result<()> {
    with_topology(comm, |_, topology| match topology {
        Topology::Graph(graph) => Some(visit(graph)),
        _ => None,
    })
}

fn with_edges(comm: Comm, visit: impl FnOnce([&Edges; 2], bool) -> Result<()>) -> Result<()> {
    with_topology(comm, |_, topology| match topology {
        Topology::Distributed { sources, destinations, weighted } => {
            Some(visit([sources, destinations], *weighted))
        }
        _ => None,
    })
}

fn dimensions(count: i32) -> Result<usize> {
    items(count).map_err(|_| error!(Dims, "a grid cannot have {count} dimensions"))
}

fn grid(comm: &Communicator, count: i32, lengths: In<i32>, periodic: In<i32>) -> Result<Grid> {
    let count = dimensions(count)?;
    let axes = lengths.slice(count)?.iter().zip(periodic.slice(count)?);
    Grid::new(
        axes.map(|(&length, &periodic)| Axis { length, periodic: periodic != 0 }).collect(),
        comm.size(),
    )
}

fn graph(comm: &Communicator, count: i32, index: In<i32>, edges: In<i32>) -> Result<Graph> {
    let index = index.slice(items(count)?)?;
    Graph::new(index, edges.slice(items(*index.last().unwrap_or(&0))?)?, comm.size())
}

fn rank_among(comm: &Communicator, places: usize) -> i32 {
    if comm.rank < places { comm.rank as i32 } else { UNDEFINED }
}

fn store_first(list: &[i32], room: i32, array: Out<i32>) -> Result<()> {
    array.fill(list.iter().copied().take(items(room)?))
}

calls! {
    fn MPI_Topo_test(comm: Comm, kind: Out<TopologyCode>) on comm {
        kind.set(match comm.get()?.topology.as_deref() {
            Some(Topology::Graph(_)) => 1,
            Some(Topology::Cartesian(_)) => 2,
            Some(Topology::Distributed { .. }) => 3,
            None => UNDEFINED,
        })
    }

    fn MPI_Dims_create(nodes: i32, count: i32, lengths: InOut<i32>) {
        lengths.with(dimensions(count)?, |lengths| topology::balance(nodes, lengths))
    }

    fn MPI_Cart_create(comm: Comm, count: Length<i32>, lengths: In<i32>, periodic: In<List<Logical>>, _reorder: Logical, new: Out<Comm>) on comm {
        let comm = comm.get()?;
        store(new, || construct::cartesian(&comm, grid(&comm, count, lengths, periodic)?))
    }

    fn MPI_Cart_map(comm: Comm, count: Length<i32>, lengths: In<i32>, periodic: In<List<Logical>>, rank: Out<i32>) on comm {
        let comm = comm.get()?;
        rank.set(rank_among(&comm, grid(&comm, count, lengths, periodic)?.size()))
    }

    fn MPI_Cart_sub(comm: Comm, kept: In<PerAxis<Logical>>, new: Out<Comm>) on comm {
        with_grid(comm, |comm, grid| {
            let kept: Vec<_> = kept.slice(grid.axes.len())?.iter().map(|&flag| flag != 0).collect();
            store(new, || construct::cartesian_slice(comm, grid, &kept))
        })
    }

    fn MPI_Cartdim_get(comm: Comm, count: Out<i32>) on comm {
        with_grid(comm, |_, grid| count.set(grid.axes.len() as i32))
    }

    fn MPI_Cart_get(comm: Comm, room: i32, lengths: Out<i32>, periodic: Out<PerAxis<Logical>>, coordinates: Out<i32>) on comm {
        with_grid(comm, |comm, grid| {
            ensure!(items(room)? >= grid.axes.len(), Arg, "the grid has more than {room} dimensions");
            lengths.fill(grid.axes.iter().map(|axis| axis.length))?;
            periodic.fill(grid.axes.iter().map(|axis| axis.periodic.into()))?;
            coordinates.fill(grid.coordinates(comm.rank)?)
        })
    }

    fn MPI_Cart_coords(comm: Comm, rank: Rank, room: i32, coordinates: Out<i32>) on comm {
        with_grid(comm, |_, grid| {
            ensure!(items(room)? >= grid.axes.len(), Arg, "the grid has more than {room} dimensions");
            coordinates.fill(grid.coordinates(rank as usize)?)
        })
    }

    fn MPI_Cart_rank(comm: Comm, coordinates: In<i32>, rank: Out<i32>) on comm {
        with_grid(comm, |_, grid| {
            let coordinates = coordinates.slice(grid.axes.len())?;
            let found = grid.rank(coordinates.iter().map(|&coordinate| coordinate.into()));
            rank.set(found.ok_or_else(|| error!(Arg, "{coordinates:?} lies outside the grid"))?)
        })
    }

    fn MPI_Cart_shift(comm: Comm, axis: i32, distance: i32, source: Out<Rank>, destination: Out<Rank>) on comm {
        with_grid(comm, |comm, grid| {
            let ends = grid.shift(comm.rank, axis as usize, distance)?;
            source.set(ends[0])?;
            destination.set(ends[1])
        })
    }

    fn MPI_Graph_create(comm: Comm, count: i32, index: In<i32>, edges: In<i32>, _reorder: Logical, new: Out<Comm>) on comm {
        let comm = comm.get()?;
        store(new, || construct::graph(&comm, graph(&comm, count, index, edges)?))
    }

    fn MPI_Graph_map(comm: Comm, count: i32, index: In<i32>, edges: In<i32>, rank: Out<i32>) on comm {
        let comm = comm.get()?;
        rank.set(rank_among(&comm, graph(&comm, count, index, edges)?.index.len()))
    }

    fn MPI_Graphdims_get(comm: Comm, nodes: Out<i32>, edges: Out<i32>) on comm {
        with_graph(comm, |graph| nodes.set(graph.index.len() as i32).and(edges.set(graph.edges.len() as i32)))
    }

    fn MPI_Graph_get(comm: Comm, index_room: i32, edges_room: i32, index: Out<i32>, edges: Out<i32>) on comm {
        with_graph(comm, |graph| {
            store_first(&graph.index, index_room, index)?;
            store_first(&graph.edges, edges_room, edges)
        })
    }

    fn MPI_Graph_neighbors_count(comm: Comm, rank: Rank, count: Out<i32>) on comm {
        with_graph(comm, |graph| count.set(graph.neighbours(rank)?.len() as i32))
    }

    fn MPI_Graph_neighbors(comm: Comm, rank: Rank, room: i32, neighbours: Out<i32>) on comm {
        with_graph(comm, |graph| store_first(graph.neighbours(rank)?, room, neighbours))
    }

    fn MPI_Dist_graph_create_adjacent(
        comm: Comm,
        inward: Length<i32>, sources: In<List<Rank>>, source_weights: In<Weights>,
        outward: Length<i32>, destinations: In<List<Rank>>, destination_weights: In<Weights>,
        _info: InfoHandle, _reorder: Logical, new: Out<Comm>,
    ) on comm {
        let edges = |count, ranks: In<i32>, list| -> Result<Edges> {
            let count = items(count)?;
            Ok(Edges { ranks: ranks.slice(count)?.to_vec(), weights: weights(list, count)? })
        };
        let sources = edges(inward, sources, source_weights)?;
        let destinations = edges(outward, destinations, destination_weights)?;
        let weighted = !is_unweighted(source_weights.address());
        store(new, || construct::adjacent_graph(&comm.get()?, sources, destinations, weighted))
    }

    fn MPI_Dist_graph_create(
        comm: Comm, count: i32, sources: In<i32>, degrees: In<i32>, destinations: In<i32>, list: In<Weights>,
        _info: InfoHandle, _reorder: Logical, new: Out<Comm>,
    ) on comm {
        let mut starts = Vec::new();
        for (&source, &degree) in sources.slice(items(count)?)?.iter().zip(degrees.slice(items(count)?)?) {
            starts.extend(std::iter::repeat_n(source, items(degree)?));
        }
        let ends = destinations.slice(starts.len())?.iter().zip(weights(list, starts.len())?);
        let edges: Vec<_> = starts.iter().zip(ends).map(|(&start, (&end, weight))| [start, end, weight]).collect();
        store(new, || construct::scattered_graph(&comm.get()?, &edges, !is_unweighted(list.address())))
    }

    fn MPI_Dist_graph_neighbors_count(comm: Comm, inward: Out<i32>, outward: Out<i32>, flag: Out<Logical>) on comm {
        with_edges(comm, |[sources, destinations], weighted| {
            inward.set(sources.ranks.len() as i32)?;
            outward.set(destinations.ranks.len() as i32)?;
            flag.set(weighted.into())
        })
    }

    fn MPI_Dist_graph_neighbors(
        comm: Comm,
        inward: Length<i32>, sources: Out<List<Rank>>, source_weights: Out<Weights>,
        outward: Length<i32>, destinations: Out<List<Rank>>, destination_weights: Out<Weights>,
    ) on comm {
        let arrays = [(inward, sources, source_weights), (outward, destinations, destination_weights)];
        with_edges(comm, |sides, weighted| {
            for (edges, (room, ranks, weights)) in sides.into_iter().zip(arrays) {
                store_first(&edges.ranks, room, ranks)?;
                if weighted && !is_unweighted(weights.address()) {
                    store_first(&edges.weights, room, weights)?;
                }
            }
            Ok(())
        })
    }
}
