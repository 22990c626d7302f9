/* Each rank reads one netCDF-4 file and appends to another, and keeps both open and locked. */
#include "check.h"
#include <netcdf.h>

static int create(const char *name, int *variable) {
    int file, time;
    CHECK(!nc_create(name, NC_NETCDF4, &file) && !nc_def_dim(file, "time", NC_UNLIMITED, &time));
    CHECK(!nc_def_var(file, "step", NC_INT, 1, &time, variable));
    return file;
}

int main(void) {
    int rank, input, variable, value = 0;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    char inputs[32], outputs[32];
    sprintf(inputs, "input-%d.nc", rank);
    sprintf(outputs, "output-%d.nc", rank);
    CHECK(!nc_close(create(inputs, &variable)) && !nc_open(inputs, NC_NOWRITE, &input));
    int output = create(outputs, &variable);
    all_say("ready");

    size_t steps = 0;
    for (; !all_stop(); usleep(10000), steps++) CHECK(!nc_put_var1_int(output, variable, &steps, &(int){steps}));
    CHECK(!nc_close(input) && !nc_open(inputs, NC_WRITE, &input) && !nc_close(input));
    CHECK(!nc_close(output) && !nc_open(outputs, NC_NOWRITE, &output));
    for (size_t at = 0; at < steps; at++) CHECK(!nc_get_var1_int(output, variable, &at, &value) && value == at);
    all_say("ok");
    MPI_Finalize();
}
