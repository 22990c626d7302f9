/* Each rank numbers its lines, in its output and in a file, and watches its clocks. Rank 0 also
 * echoes its input, and ends the run at the end of that. */
#include "check.h"
#include <time.h>

static double monotonic(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + 1e-9 * now.tv_nsec;
}

int main(void) {
    int rank;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    char text[64];
    snprintf(text, sizeof text, "log-%d", rank);
    FILE *log = fopen(text, "w");
    MPI_Request end;
    all_say("ready");

    if (rank == 0)
        for (; fgets(text, sizeof text, stdin); fflush(stdout)) printf("echo %s", text);
    MPI_Ibarrier(MPI_COMM_WORLD, &end);
    double wall = MPI_Wtime(), steady = monotonic();
    for (int line = 0, ended = 0; !ended; line++) {
        /* A move often comes between the halves of a line. */
        printf("rank %d ", rank);
        fflush(stdout);
        CHECK(usleep(2000) == 0);
        printf("line %d\n", line);
        fprintf(log, "rank %d line %d\n", rank, line);

        /* The nodes' clocks are a day apart. */
        double new_wall = MPI_Wtime(), new_steady = monotonic();
        CHECK(new_wall > wall && new_wall < wall + 3000);
        CHECK(new_steady > steady && new_steady < steady + 3000);
        wall = new_wall, steady = new_steady;
        MPI_Test(&end, &ended, MPI_STATUS_IGNORE);
    }
    CHECK(fclose(log) == 0);
    MPI_Finalize();
}
