//! Groups.

use causeway_mpi::{Group, PROC_NULL, Result, group, runtime};

use crate::argument::{In, Out, items};

fn store(new: Out<i32>, made: Group) -> Result<()> {
    new.checked()?.set(group::register(made))
}

calls! {
    fn MPI_Group_size(handle: i32, size: Out<i32>) {
        size.set(group::get(handle)?.size() as i32)
    }

    fn MPI_Group_rank(handle: i32, rank: Out<i32>) {
        rank.set(group::get(handle)?.rank(runtime::member()?))
    }

    fn MPI_Group_translate_ranks(from: i32, count: i32, ranks: In<i32>, to: i32, translated: Out<i32>) {
        let (from, to) = (group::get(from)?, group::get(to)?);
        let translate = |&rank: &i32| if rank == PROC_NULL { Ok(rank) } else { Ok(to.rank(from.member(rank)?)) };
        translated.fill(ranks.slice(items(count)?)?.iter().map(translate).collect::<Result<Vec<_>>>()?)
    }

    fn MPI_Group_compare(first: i32, second: i32, result: Out<i32>) {
        result.set(group::get(first)?.compare(&group::get(second)?) as i32)
    }

    fn MPI_Group_union(first: i32, second: i32, new: Out<i32>) {
        store(new, group::get(first)?.union(&group::get(second)?))
    }

    fn MPI_Group_intersection(first: i32, second: i32, new: Out<i32>) {
        store(new, group::get(first)?.intersection(&group::get(second)?))
    }

    fn MPI_Group_difference(first: i32, second: i32, new: Out<i32>) {
        store(new, group::get(first)?.difference(&group::get(second)?))
    }

    fn MPI_Group_incl(handle: i32, count: i32, ranks: In<i32>, new: Out<i32>) {
        store(new, group::get(handle)?.include(ranks.slice(items(count)?)?)?)
    }

    fn MPI_Group_excl(handle: i32, count: i32, ranks: In<i32>, new: Out<i32>) {
        store(new, group::get(handle)?.exclude(ranks.slice(items(count)?)?)?)
    }

    fn MPI_Group_range_incl(handle: i32, count: i32, ranges: In<[i32; 3]>, new: Out<i32>) {
        let whole = group::get(handle)?;
        store(new, whole.include(&whole.expand(ranges.slice(items(count)?)?)?)?)
    }

    fn MPI_Group_range_excl(handle: i32, count: i32, ranges: In<[i32; 3]>, new: Out<i32>) {
        let whole = group::get(handle)?;
        store(new, whole.exclude(&whole.expand(ranges.slice(items(count)?)?)?)?)
    }

    fn MPI_Group_free(handle: Out<i32>) {
        group::free(handle.get()?)?;
        handle.set(group::NULL)
    }
}
