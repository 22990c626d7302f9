# A Python leaver's classic netCDF file has no records, and the job succeeds

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leavers-classic-netcdf-file-has-no-records`
- Rank: 1 (model-labelled)
- Group: leavers
- Found by: a tester (a model)
- Promise: A leaver's files equal [those of a rank that returns](a-leavers-files-differ-from-a-returning-ranks.md), or it exits with 1. The manual names only Python's streams and their holders, and does not warn that other files lose data.
- Shows: Each rank writes 20 records inside `with netCDF4.Dataset(..., format="NETCDF3_64BIT_OFFSET")`. The leaver's file opens with no error and has 0 records. `leave` and the job give 0, and nothing is printed.
- Cause: `find_writers` in crates/library/mpi-abi/src/leaving/clean_up.py closes an object only if it holds a Python stream or has `__del__`. A compiled class such as `Dataset` has neither, since it closes itself as it is freed, and a leaver frees nothing.
  netCDF writes a classic file's count of records and last buffer only when it is closed or synchronised (read).
- Repeats: 2 of 2 at 816ad26d; the control is right. It shows at 953f10fe too, and for a global `Dataset` with no `with`, at home and after a move. Files in netCDF-4's format and h5py's were whole.
- Fix: A leaver also closes each object from outside the standard library that has `close` and `__exit__`, if it is compiled or is in an open `with` block.
