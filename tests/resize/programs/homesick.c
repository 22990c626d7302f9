/* Independent ranks that compute until "stop" exists. With "slow", each nearly stops while it is
   away from home. With "files", each opens a file in every step, and with "looks" looks
   at one and meets the others. With "sends", rank 0 makes a blocking send to rank 1 in
   every step, which tells it when to stop. */
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#include "../../../include/causeway.h"

static double processor_seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

int main(int argc, char **argv) {
    char node[MPI_MAX_PROCESSOR_NAME];
    int length, rank, stops = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; !stops; step++) {
        for (double began = processor_seconds(); processor_seconds() < began + 0.01;) {}
        causeway_node(node, &length);
        int is_away = strncmp(node, "home", 4) != 0;
        if (is_away && strcmp(argv[1], "slow") == 0) sleep(2);
        if (strcmp(argv[1], "files") == 0) fclose(fopen("log", "a"));
        if (strcmp(argv[1], "looks") == 0) stat("settings", &(struct stat){0});
        MPI_Barrier(MPI_COMM_SELF);
        printf("step %d\n", step);
        fflush(stdout);
        int is_told = rank == 1 && strcmp(argv[1], "sends") == 0;
        stops = !is_told && step % 8 == 0 && access("stop", F_OK) == 0;
        if (strcmp(argv[1], "looks") == 0) MPI_Bcast(&stops, 1, MPI_INT, 0, MPI_COMM_WORLD);
        if (strcmp(argv[1], "sends") != 0) continue;
        if (rank == 0) MPI_Send(&stops, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
        if (rank == 1) MPI_Recv(&stops, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    MPI_Finalize();
    return 0;
}
