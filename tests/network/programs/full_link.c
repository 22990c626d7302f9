/* Rank 0 keeps its link full of small messages for ranks 1 and 2 in turn, so that it scatters, and meanwhile sends rank 3
 * eight longer ones, one after another. Each must cross before 3 MB of the small ones have passed it. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { OPEN = 4096, SMALL_BYTES = 200, LONG_BYTES = 20000, LONG_MESSAGES = 8, PASSING_BYTES_MAX = 3000000 };
enum { DATA, END }; /* tags */

static char bytes[LONG_BYTES];
static MPI_Request ring[OPEN];
static long posted, ended;

static void fill_link(void) {
    for (int done; ended < posted && (MPI_Test(ring + ended % OPEN, &done, MPI_STATUS_IGNORE), done);) ended++;
    for (; posted < ended + OPEN; posted++)
        MPI_Isend(bytes, SMALL_BYTES, MPI_BYTE, 1 + posted % 2, DATA, MPI_COMM_WORLD, ring + posted % OPEN);
    usleep(2000);
}

int main(void) {
    int rank;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    for (MPI_Status status = {0}; rank && status.MPI_TAG != END;)
        MPI_Recv(bytes, LONG_BYTES, MPI_BYTE, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    if (rank) return MPI_Finalize();

    while (ended < OPEN) fill_link();
    for (int message = 0; message < LONG_MESSAGES; message++) {
        MPI_Request request;
        long before = ended;
        MPI_Isend(bytes, LONG_BYTES, MPI_BYTE, 3, DATA, MPI_COMM_WORLD, &request);
        for (int done; MPI_Test(&request, &done, MPI_STATUS_IGNORE), !done; fill_link()) {
            if ((ended - before) * SMALL_BYTES < PASSING_BYTES_MAX) continue;
            fprintf(stderr, "long message %d starves\n", message);
            MPI_Abort(MPI_COMM_WORLD, 1);
        }
        printf("%ld small messages passed long message %d\n", ended - before, message);
    }
    for (int slot = 0; slot < OPEN; slot++) MPI_Wait(ring + slot, MPI_STATUS_IGNORE);
    for (int to = 1; to < 4; to++) MPI_Ssend(NULL, 0, MPI_BYTE, to, END, MPI_COMM_WORLD);
    puts("full link: ok");
    return MPI_Finalize();
}
