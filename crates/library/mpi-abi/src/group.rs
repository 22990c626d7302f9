//! Groups.

use causeway_mpi::{Group, PROC_NULL, Result, group, runtime};

use crate::argument::{In, Out, items};

fn store(new: Out<i32>, made: Group) -> Result<()> {
    new.checked()?.set(group::register(made))
}

calls! {
    fn MPI_Group_size(handle: GroupHandle, size: Out<i32>) {
        size.set(group::get(handle)?.size() as i32)
    }

    fn MPI_Group_rank(handle: GroupHandle, rank: Out<i32>) {
        rank.set(group::get(handle)?.rank(runtime::member()?))
    }

    fn MPI_Group_translate_ranks(from: GroupHandle, count: Length<i32>, ranks: In<List<Rank>>, to: GroupHandle, translated: Out<List<Rank>>) {
        let (from, to) = (group::get(from)?, group::get(to)?);
        let translate = |&rank: &i32| if rank == PROC_NULL { Ok(rank) } else { Ok(to.rank(from.member(rank)?)) };
        translated.fill(ranks.slice(items(count)?)?.iter().map(translate).collect::<Result<Vec<_>>>()?)
    }

    fn MPI_Group_compare(first: GroupHandle, second: GroupHandle, result: Out<Comparison>) {
        result.set(group::get(first)?.compare(&group::get(second)?) as i32)
    }

    fn MPI_Group_union(first: GroupHandle, second: GroupHandle, new: Out<GroupHandle>) {
        store(new, group::get(first)?.union(&group::get(second)?))
    }

    fn MPI_Group_intersection(first: GroupHandle, second: GroupHandle, new: Out<GroupHandle>) {
        store(new, group::get(first)?.intersection(&group::get(second)?))
    }

    fn MPI_Group_difference(first: GroupHandle, second: GroupHandle, new: Out<GroupHandle>) {
        store(new, group::get(first)?.difference(&group::get(second)?))
    }

    fn MPI_Group_incl(handle: GroupHandle, count: i32, ranks: In<i32>, new: Out<GroupHandle>) {
        store(new, group::get(handle)?.include(ranks.slice(items(count)?)?)?)
    }

    fn MPI_Group_excl(handle: GroupHandle, count: i32, ranks: In<i32>, new: Out<GroupHandle>) {
        store(new, group::get(handle)?.exclude(ranks.slice(items(count)?)?)?)
    }

    fn MPI_Group_range_incl(handle: GroupHandle, count: i32, ranges: In<[i32; 3]>, new: Out<GroupHandle>) {
        let whole = group::get(handle)?;
        store(new, whole.include(&whole.expand(ranges.slice(items(count)?)?)?)?)
    }

    fn MPI_Group_range_excl(handle: GroupHandle, count: i32, ranges: In<[i32; 3]>, new: Out<GroupHandle>) {
        let whole = group::get(handle)?;
        store(new, whole.exclude(&whole.expand(ranges.slice(items(count)?)?)?)?)
    }

    fn MPI_Group_free(handle: InOut<GroupHandle>) {
        group::free(handle.get()?)?;
        handle.set(group::NULL)
    }
}
