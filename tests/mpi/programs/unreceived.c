/* Rank 1 sends rank 2 messages that it never receives. A rank dies when the file kill-RANK-of-SIZE exists. */
#include <signal.h>

#include "../../../examples/common.h"

#define WORLD MPI_COMM_WORLD

int main(int count, char **words) {
    int rank, size, last = 0;
    MPI_Init(&count, &words);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(WORLD, &rank);
    for (int tag = 0; rank == 1 && tag < 300; tag++) MPI_Send(&tag, 1, MPI_INT, 2, tag, WORLD);
    for (int stop = 0; !stop; pause_for(0.02)) {
        char name[32];
        MPI_Barrier(WORLD);
        MPI_Comm_rank(WORLD, &rank);
        MPI_Comm_size(WORLD, &size);
        if (rank == 0 && size != last) printf("ranks %d\n", size), fflush(stdout);
        last = size;
        sprintf(name, "kill-%d-of-%d", rank, size);
        if (!unlink(name)) raise(SIGKILL);
        stop = rank == 0 && !access("stop", F_OK);
        if (MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, WORLD)) stop = 0;
    }
    MPI_Finalize();
    return 0;
}
