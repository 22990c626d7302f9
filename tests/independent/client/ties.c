/* Pairs of one host's ranks count in memory that they share, which ties them. */
#include "client.h"

static _Atomic long *counter;
static int leader;

void tie_pairs(void) {
    MPI_Comm host, pair;
    MPI_Win window;
    int rank;
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &host);
    MPI_Comm_rank(host, &rank);
    MPI_Comm_split(host, rank / 2, 0, &pair);
    MPI_Win_allocate_shared(sizeof *counter, 1, MPI_INFO_NULL, pair, &counter, &window);
    *counter = 0;
    MPI_Win_shared_query(window, 0, &(MPI_Aint){0}, &(int){0}, &counter);
    MPI_Allreduce(&me, &leader, 1, MPI_INT, MPI_MIN, pair);
}

void count_together(void) { record("counted %d %ld", leader, (*counter)++); }
