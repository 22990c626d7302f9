/* Rank 1 stops, and all others fill every queue that leads to it. They then go on talking to each other,
 * until rank 0 sees the file "wake" and lets rank 1 go on. Ranks 0 and 1 must share a node. */
#include <signal.h>

#include "common.h"

enum { BYTES = 60000, MESSAGES = 100 };

int main(void) {
    static unsigned char bytes[BYTES];
    MPI_Comm others;
    start(MPI_THREAD_SINGLE);
    int process = getpid();
    MPI_Bcast(&process, 1, MPI_INT, 1, MPI_COMM_WORLD);
    MPI_Comm_split(MPI_COMM_WORLD, rank == 1, 0, &others);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) {
        for (int message = 0; message < MESSAGES * (size - 1); message++) {
            MPI_Status status;
            MPI_Recv(bytes, BYTES, MPI_BYTE, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &status);
            CHECK(is_filled(bytes, BYTES, status.MPI_SOURCE));
        }
    } else {
        MPI_Request requests[MESSAGES];
        /* Until all have left the first barrier, one of them may still need rank 1. */
        MPI_Barrier(others);
        if (rank == 0) CHECK(kill(process, SIGSTOP) == 0);
        MPI_Barrier(others);
        fill(bytes, BYTES, rank);
        for (int message = 0; message < MESSAGES; message++)
            MPI_Isend(bytes, BYTES, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &requests[message]);
        for (int wake = 0; !wake;) {
            static unsigned char large[200000];
            wake = rank == 0 && access("wake", F_OK) == 0;
            MPI_Bcast(large, sizeof large, MPI_BYTE, 0, others);
            MPI_Allreduce(MPI_IN_PLACE, &wake, 1, MPI_INT, MPI_MAX, others);
            if (rank == 0) printf("talked\n");
        }
        if (rank == 0) CHECK(kill(process, SIGCONT) == 0);
        for (int message = 0; message < MESSAGES; message++) MPI_Wait(&requests[message], MPI_STATUS_IGNORE);
    }
    MPI_Finalize();
}
