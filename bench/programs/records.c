/* records VARIABLES SYNCS: appends records of 10 MiB to a netCDF-4 file, collectively, in a block a rank.
 * It prints the mean time of a record after the first. The close counts too. */
#include <mpi.h>
#include <netcdf.h>
#include <netcdf_par.h>
#include <stdio.h>
#include <stdlib.h>

enum { RECORDS = 7, LEVELS = 20, SIDE = 256 };

static void check(int status) {
    if (status) fprintf(stderr, "records: %s\n", nc_strerror(status)), MPI_Abort(MPI_COMM_WORLD, 1);
}

int main(int count, char **words) {
    int rank, size, file, axes[4], variables[LEVELS], clock;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
    int fields = atoi(words[1]), syncs = atoi(words[2]);
    size_t block[4] = {1, LEVELS / fields, SIDE / (size / 2), SIDE / 2}, points = block[1] * block[2] * block[3];
    double *values = malloc(points * sizeof(double)), began = 0;

    check(nc_create_par("records.nc", NC_NETCDF4 | NC_CLOBBER, MPI_COMM_WORLD, MPI_INFO_NULL, &file));
    check(nc_def_dim(file, "time", NC_UNLIMITED, &axes[0])), check(nc_def_dim(file, "z", block[1], &axes[1]));
    check(nc_def_dim(file, "y", SIDE, &axes[2])), check(nc_def_dim(file, "x", SIDE, &axes[3]));
    check(nc_def_var(file, "time", NC_DOUBLE, 1, axes, &clock)), check(nc_var_par_access(file, clock, NC_COLLECTIVE));
    for (int field = 0; field < fields; field++) {
        check(nc_def_var(file, (char[]){'a' + field, 0}, NC_DOUBLE, 4, axes, &variables[field]));
        check(nc_var_par_access(file, variables[field], NC_COLLECTIVE));
    }
    check(nc_enddef(file));
    for (int record = 0; record < RECORDS; record++) {
        if (record == 1) began = MPI_Wtime();
        size_t corner[4] = {record, 0, rank / 2 * block[2], rank % 2 * block[3]};
        for (size_t at = 0; at < points; at++) values[at] = record + rank / 7.0 + at / 3e5;
        for (int field = 0; field < fields; field++) check(nc_put_vara_double(file, variables[field], corner, block, values));
        check(nc_put_vara_double(file, clock, corner, block, &(double){record}));
        if (syncs) check(nc_sync(file));
    }
    check(nc_close(file));
    if (rank == 0) printf("records: ok %.3f\n", (MPI_Wtime() - began) / (RECORDS - 1));
    return MPI_Finalize();
}
