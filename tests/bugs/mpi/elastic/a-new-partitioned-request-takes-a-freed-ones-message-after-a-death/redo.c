/* Ranks 2 and 0 send rank 1 each step's number. If a transfer fails, rank 1 gives the step up. All make new requests when the
 * world has changed. Rank 2 is killed in step 20: before its send, or with an argument after it. */
#include "case.h"

#define WORLD MPI_COMM_WORLD
static MPI_Request requests[3];
static int value;

static void make(void) {
    for (int from = 0; from < 3; from += 2) {
        MPI_Request *request = &requests[from];
        if (*request) MPI_Request_free(request), *request = 0;
        if (from < size && rank == from) MPI_Psend_init(&value, 1, 1, MPI_INT, 1, 0, WORLD, MPI_INFO_NULL, request);
        if (from < size && rank == 1) MPI_Precv_init(&value, 1, 1, MPI_INT, from, 0, WORLD, MPI_INFO_NULL, request);
    }
}

static int transfer(MPI_Request *request) {
    return MPI_Start(request) || (rank != 1 && MPI_Pready(0, *request)) || MPI_Wait(request, MPI_STATUS_IGNORE);
}

int main(int count, char **arguments) {
    begin();
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    for (int step = 0, known = 0; step < 40; step++) {
        MPI_Barrier(WORLD);
        MPI_Comm_size(WORLD, &size);
        if (size != known) make(), known = size;
        if (rank == 2 && step == 20 && count == 1) usleep(300000), raise(SIGKILL);
        value = step;
        for (int from = 2; from >= 0; from -= 2) {
            if (!requests[from]) continue;
            if (transfer(&requests[from])) break;
            if (value != step) printf("step %d got the data of step %d\n", step, value);
        }
        if (rank == 2 && step == 20) usleep(300000), raise(SIGKILL);
    }
    if (rank == 1) printf("ended with %d ranks\n", size);
    return MPI_Finalize();
}
