/* usage: pipeline partitioned|persistent. At the end of each step rank 0 sends its number, and rank 1 receives that in
 * the next. A request that does not start is freed and made again, as docs/how-to/elastic-programs.md says. */
#include "case.h"

static int is_partitioned, value;
static MPI_Request request;

static void make(void) {
    MPI_Comm world = MPI_COMM_WORLD;
    if (!is_partitioned && rank == 0) MPI_Send_init(&value, 1, MPI_INT, 1, 7, world, &request);
    else if (!is_partitioned) MPI_Recv_init(&value, 1, MPI_INT, 0, 7, world, &request);
    else if (rank == 0) MPI_Psend_init(&value, 1, 1, MPI_INT, 1, 7, world, MPI_INFO_NULL, &request);
    else MPI_Precv_init(&value, 1, 1, MPI_INT, 0, 7, world, MPI_INFO_NULL, &request);
}

static void start(void) {
    if (MPI_Start(&request) == MPI_SUCCESS) return;
    MPI_Request_free(&request);
    make();
    MPI_Start(&request);
}

int main(int argc, char **argv) {
    begin();
    is_partitioned = !strcmp(argv[1], "partitioned");
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    if (rank < 2) make();
    for (int step = 0, left = 5; left; step++, usleep(20000)) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (size > 2) left--;
        if (rank == 0) {
            if (MPI_Wait(&request, MPI_STATUS_IGNORE)) printf("the send of %d failed\n", value);
            if (!left) break;
            value = step;
            start();
            if (is_partitioned) MPI_Pready(0, request);
        } else if (rank == 1 && step > 0) {
            start();
            if (MPI_Wait(&request, MPI_STATUS_IGNORE)) printf("the receive of %d failed\n", step - 1);
            else printf("%s %d for %d\n", value == step - 1 ? "got" : "mistook", value, step - 1);
        }
    }
    return MPI_Finalize();
}
