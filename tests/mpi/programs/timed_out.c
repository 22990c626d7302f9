/* Rank 2 makes a send during a cut, and never completes its request. */
#include "check.h"

int main(int count, char **words) {
    start(&count, &words);
    int rank = rank_in(WORLD), ended = 0;
    MPI_Request open;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    sum_over(WORLD, 1);
    if (rank == 2) {
        puts("ready");
        while (!exists("cut")) usleep(1000);
        MPI_Isend(&rank, 1, MPI_INT, 0, 1, WORLD, &open);
        while (!ended) MPI_Request_get_status(open, &ended, MPI_STATUS_IGNORE), usleep(1000);
        fclose(fopen("ended", "w"));
    }
    while (!sum_over(WORLD, exists("stop"))) MPI_Barrier(WORLD), usleep(1000);
    return MPI_Finalize();
}
