/* Rank 0 sends each step's number in a partitioned message, which rank 1 receives in the next step. It never
 * receives the one with tag 9. */
#include "../../../examples/common.h"

#define WORLD MPI_COMM_WORLD
static int rank, value, remade;
static MPI_Request request;

static void make(int tag) {
    if (rank == 0) MPI_Psend_init(&value, 1, 1, MPI_INT, 1, tag, WORLD, MPI_INFO_NULL, &request);
    else MPI_Precv_init(&value, 1, 1, MPI_INT, 0, tag, WORLD, MPI_INFO_NULL, &request);
}

static void transfer(void) {
    if (MPI_Start(&request)) {
        MPI_Request_free(&request);
        make(7), remade++;
        CHECK(!MPI_Start(&request), "a new request does not start");
    }
    if (rank == 0) MPI_Pready(0, request);
    CHECK(!MPI_Wait(&request, MPI_STATUS_IGNORE), "a transfer failed");
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(WORLD, &rank);
    if (rank == 0) make(9), transfer(), MPI_Request_free(&request);
    if (rank < 2) make(7);
    for (int step = 0, stop = 0, size, last = 0; !stop; step++, pause_for(0.02)) {
        MPI_Barrier(WORLD);
        MPI_Comm_size(WORLD, &size);
        if (rank == 0 && size != last) printf("ranks %d\n", last = size), fflush(stdout);
        stop = rank == 0 && !access("stop", F_OK);
        MPI_Bcast(&stop, 1, MPI_INT, 0, WORLD);
        if (rank == 0 && !stop) value = step, transfer();
        if (rank == 1 && step > 0) {
            transfer();
            CHECK(value == step - 1, "step %d got %d", step, value);
        }
    }
    if (rank == 1) printf("made again %d times\n", remade);
    MPI_Finalize();
    return 0;
}
