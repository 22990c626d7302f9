/* The usual guard of a clean-up: collective calls only if MPI is not finalised. Then the rank saves its own results. */
#include "case.h"

static MPI_Win window;
static int has_window, steps, memory[4];

static void clean_up(void) {
    int is_finalised;
    char name[32];
    MPI_Finalized(&is_finalised);
    if (!is_finalised) {
        if (has_window) MPI_Win_free(&window);
        MPI_Finalize();
    }
    sprintf(name, "result-%d", rank);
    FILE *file = fopen(name, "w");
    fprintf(file, "%d\n", steps);
    fclose(file);
}

int main(int count, char **arguments) {
    MPI_Comm own;
    begin();
    MPI_Comm_dup(MPI_COMM_WORLD, &own);
    has_window = rank >= 2 && atoi(arguments[1]);
    MPI_Comm_split(own, rank >= 2, 0, &own);
    if (has_window) MPI_Win_create(memory, sizeof memory, 1, MPI_INFO_NULL, own, &window);
    atexit(clean_up);
    for (int stop = 0; !stop; steps++, usleep(10000)) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && steps == 3) puts("running");
        stop = rank == 0 && access("end", F_OK) == 0;
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
}
