/* Programs that take a step for each line of input, so that a test can act between two. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "../../../include/causeway.h"

#define CHECK(truth) ((truth) ? 0 : (perror("WRONG: " #truth), MPI_Abort(MPI_COMM_WORLD, 2)))

static int next_step(MPI_Comm all) {
    static int steps;
    char line[16];
    int rank, goes_on;
    MPI_Barrier(all);
    MPI_Comm_rank(all, &rank);
    if (rank == 0) {
        printf("steps %d\n", steps++);
        fflush(stdout);
        goes_on = fgets(line, sizeof line, stdin) != NULL;
    }
    MPI_Bcast(&goes_on, 1, MPI_INT, 0, all);
    return goes_on;
}
