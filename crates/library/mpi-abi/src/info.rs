//! Info objects.

use std::ffi::c_char;

use causeway_mpi::Result;
use causeway_mpi::info::{self, Info};

use crate::argument::{In, Out, Text, items};

/// Sets `flag`, and shows the value to `visit` if there is one.
fn with_value(
    handle: i32,
    key: Text,
    flag: Out<i32>,
    visit: impl FnOnce(&[u8]) -> Result<()>,
) -> Result<()> {
    let key = info::check_key(key.bytes()?)?;
    let value = info::with(handle, |info| info.get(key).map(<[u8]>::to_vec))?;
    flag.set(value.is_some().into())?;
    value.as_deref().map_or(Ok(()), visit)
}

pub fn store(new: Out<i32>, made: Info) -> Result<()> {
    new.checked()?.set(info::register(made))
}

calls! {
    fn MPI_Info_create(new: Out<i32>) {
        store(new, Info::default())
    }

    fn MPI_Info_create_env(count: i32, arguments: In<Text>, new: Out<i32>) {
        if count <= 0 || arguments.address() == 0 {
            return store(new, info::hints(info::ENVIRONMENT)?);
        }
        let words = arguments.slice(items(count)?)?.iter().map(|word| Ok(word.bytes()?.to_vec()));
        store(new, Info::environment(&words.collect::<Result<Vec<_>>>()?))
    }

    fn MPI_Info_dup(handle: i32, new: Out<i32>) {
        store(new, info::with(handle, |info| info.clone())?)
    }

    fn MPI_Info_free(handle: Out<i32>) {
        info::free(handle.get()?)?;
        handle.set(info::NULL)
    }

    fn MPI_Info_set(handle: i32, key: Text, value: Text) {
        info::with(handle, |info| info.set(key.bytes()?, value.bytes()?))?
    }

    fn MPI_Info_delete(handle: i32, key: Text) {
        info::with(handle, |info| info.delete(info::check_key(key.bytes()?)?))?
    }

    fn MPI_Info_get(handle: i32, key: Text, room: i32, value: Out<c_char>, flag: Out<i32>) {
        let room = items(room)? + 1;
        with_value(handle, key, flag, |found| value.set_text(found, room).map(drop))
    }

    fn MPI_Info_get_string(handle: i32, key: Text, length: Out<i32>, value: Out<c_char>, flag: Out<i32>) {
        with_value(handle, key, flag, |found| value.set_sized_text(found, length))
    }

    fn MPI_Info_get_valuelen(handle: i32, key: Text, length: Out<i32>, flag: Out<i32>) {
        with_value(handle, key, flag, |found| length.set(found.len() as i32))
    }

    fn MPI_Info_get_nkeys(handle: i32, count: Out<i32>) {
        count.set(info::with(handle, |info| info.entries().len() as i32)?)
    }

    fn MPI_Info_get_nthkey(handle: i32, position: i32, key: Out<c_char>) {
        let found = info::with(handle, |info| info.entries().nth(position as usize).map(|entry| entry.0.to_vec()))?;
        let found = found.ok_or_else(|| error!(Arg, "there is no key number {position}"))?;
        key.set_text(&found, info::KEY_BYTES_MAX + 1).map(drop)
    }

    // A rank can move to other hardware, so it is told of none.
    fn MPI_Get_hw_resource_info(new: Out<i32>) {
        store(new, Info::default())
    }
}
