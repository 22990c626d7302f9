/* writer write|read LAST
 *
 * Writes a chaotic field with BP5, each node through one aggregator and its shared memory, until step LAST or until a file
 * STOP appears. `read` prints a digest of every step in the file. */
#include <adios2_c.h>
#include <math.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { CELLS = 1 << 20, WRITTEN = 1 << 13, STEPS_A_WRITE = 2 };

#define CHECK(call) ((call) ? fprintf(stderr, "failed: %s\n", #call), MPI_Abort(MPI_COMM_WORLD, 1) : 0)

static double field[CELLS];

static void write_steps(adios2_io *io, int last) {
    int rank, size, stops = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    CHECK(adios2_set_parameter(io, "AggregationType", "TwoLevelShm"));
    adios2_variable *variable = adios2_define_variable(io, "field", adios2_type_double, 1, &(size_t){size * WRITTEN},
                                                       &(size_t){rank * WRITTEN}, &(size_t){WRITTEN}, adios2_constant_dims_true);
    adios2_engine *file = adios2_open(io, "history.bp", adios2_mode_write);
    CHECK(!file);
    for (int at = 0; at < CELLS; at++) field[at] = sin(at + 0.1 * rank);
    for (int step = 1; step <= last && !stops; step++) {
        double highest;
        MPI_Allreduce(field, &highest, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
        for (int at = 0; at < CELLS; at++) field[at] = sin(13 * field[at] + highest);
        if (step % STEPS_A_WRITE == 0) {
            CHECK(adios2_begin_step(file, adios2_step_mode_append, -1, &(adios2_step_status){0}));
            CHECK(adios2_put(file, variable, field, adios2_mode_deferred) || adios2_end_step(file));
        }
        if (rank == 0) printf("step %d\n", step), fflush(stdout), stops = !access("STOP", F_OK);
        MPI_Bcast(&stops, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    CHECK(adios2_close(file));
}

static void read_steps(adios2_io *io) {
    adios2_engine *file = adios2_open(io, "history.bp", adios2_mode_read);
    adios2_step_status status;
    CHECK(!file);
    while (!adios2_begin_step(file, adios2_step_mode_read, 0, &status) && status == adios2_step_status_ok) {
        uint64_t digest = 0;
        CHECK(adios2_get_by_name(file, "field", field, adios2_mode_sync) || adios2_end_step(file));
        for (size_t at = 0; at < sizeof field; at++) digest = (digest ^ ((uint8_t *)field)[at]) * 0x100000001b3;
        printf("%016lx\n", digest);
    }
    CHECK(adios2_close(file));
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    adios2_adios *adios = adios2_init_mpi(MPI_COMM_WORLD);
    adios2_io *io = adios2_declare_io(adios, "history");
    CHECK(adios2_set_engine(io, "BP5"));
    if (strcmp(words[1], "read")) write_steps(io, atoi(words[2]));
    else read_steps(io);
    CHECK(adios2_finalize(adios));
    return MPI_Finalize();
}
