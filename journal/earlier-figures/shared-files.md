# Libraries and collective files from a cloud

    micromamba create -p ~/netcdf -c conda-forge 'libnetcdf=*=mpi_mpich*'
    bench/shared-files --netcdf ~/netcdf

The link has 60 ms, 0.1% loss and 10 Gbit/s, and the clouds see none of home's disk. Three runs each of `24a86b7` and `f600a81`, in turn, on a machine of
32 AMD EPYC virtual cores that ran nothing else. All that is read is checked, and each netCDF file is compared with one written at home. Times are in seconds.

| Case | Aim | `24a86b7` | `f600a81` | |
|---|---|---|---|---|
| The stall of a move out, with 100 libraries in the job's directory | 1 | about 26, from a busy machine | 0.46, 0.40, 0.42 | met |
| A job that starts in a cloud with those libraries | | | 7.1, 7.2, 7.1 | see below |
| A netCDF-4 record of 10 MiB from 8 ranks, 1 variable | 0.4 | 0.29, 0.30, 0.30 | 0.13, 0.10, 0.09 | met |
| 20 variables | 0.4 | 3.15, 3.14, 3.15 | 0.18, 0.18, 0.17 | met |
| 20 variables and `nc_sync` | 0.4 | 3.34, 3.31, 3.34 | 0.28, 0.28, 0.28 | met |
| `MPI_File_read_all` of 256 MiB by 32 ranks on 8 nodes, a run each | | 0.65, 0.59, 0.60 | 1.07, 1.20, 1.04 | slower; see below |
| In runs of 8 B | Near a run each | 1.24, 1.23, 1.20 | 1.40, 1.34, 1.31 | |
| In runs of 1 KiB | | 19.7, 19.8, 19.9 | 1.31, 1.21, 1.31 | |
| In runs of 128 KiB | | 3.75, 3.79, 3.80 | 1.37, 1.25, 1.25 | |
| `MPI_File_write_all` of the same, a run each | | 0.69, 0.66, 0.64 | 0.43, 0.45, 0.42 | |
| In runs of 8 B | | 1.08, 1.03, 1.05 | 0.81, 0.66, 0.62 | |
| In runs of 1 KiB | | 0.72, 0.73, 0.70 | 0.56, 0.64, 0.58 | |

The records' times hold while all of a file's ranks are in one cloud. If they span domains, each of HDF5's own collective calls crosses the link.

These cases have changed since. Their figures are from development builds on an overloaded machine, with no loss and `--snapshots off`.

| Case | Runs |
|---|---|
| A job that starts in a cloud with 100 libraries, where `run true` takes 0.77 | 1.81, 1.42, 1.54, 1.37 |
| A third of them of 1.5 MB | 2.26, 1.98, 1.84, 1.81 |
| A record of 4 variables, from one cloud | 0.15, 0.20, 0.20, 0.19 |
| From home and a cloud | 1.81 |
| From two clouds | 2.11 |

The slower read was the first of a file that had just been written. Home starts writing such a file's pages back before a cloud may keep them, which takes 0.13 s here for 256 MiB. The rest of
the difference has no known cause. The benchmark times that first read apart.
