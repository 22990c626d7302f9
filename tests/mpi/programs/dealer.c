/* Rank 0 deals tasks to rank 2, which dies with none taken. It then sends rank 1 a message in each step, in the manner
 * that the argument names, until its calls have told it of every task. If that is `never`, it finalises at once. */
#include "check.h"

enum { TASKS = 20, STEPS_MAX = 5000 };

static int is_late(int code) {
    CHECK(own_code(code) == MPI_SUCCESS);
    return code != MPI_SUCCESS;
}

static int swap(const char *manner, int step, int other) {
    MPI_Request requests[2];
    int got = -1, late = 0;
    if (!strcmp(manner, "sendrecv")) {
        CHECK(!MPI_Sendrecv(&step, 1, MPI_INT, other, 0, &got, 1, MPI_INT, other, 0, WORLD, MPI_STATUS_IGNORE));
    } else {
        int is_persistent = !strcmp(manner, "persistent");
        CHECK(!(is_persistent ? MPI_Send_init : MPI_Isend)(&step, 1, MPI_INT, other, 0, WORLD, &requests[0]));
        CHECK(!is_persistent || !MPI_Start(&requests[0]));
        CHECK(!MPI_Irecv(&got, 1, MPI_INT, other, 0, WORLD, &requests[1]));
        MPI_Status statuses[2];
        CHECK(!(strcmp(manner, "together") ? MPI_Wait(&requests[1], statuses) : MPI_Waitall(2, requests, statuses)));
        late = is_late(strcmp(manner, "wait") ? MPI_Waitall(2, requests, statuses) : MPI_Wait(requests, statuses));
        CHECK(!is_persistent || !MPI_Request_free(&requests[0]));
        CHECK(requests[0] == MPI_REQUEST_NULL);
    }
    CHECK(got == step);
    return late;
}

int main(int count, char **words) {
    start(&count, &words);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    int rank = rank_in(WORLD), by_sends = 0, by_barriers = 0, done = !strcmp(words[1], "never");
    for (int task = 0; rank == 0 && task < TASKS; task++) CHECK(!MPI_Send(&task, 1, MPI_INT, 2, 9, WORLD));
    CHECK(!MPI_Barrier(WORLD));
    if (rank == 2) raise(SIGKILL);
    CHECK(class_of(MPI_Recv(NULL, 0, MPI_INT, 2, 0, WORLD, MPI_STATUS_IGNORE)) == MPIX_ERR_PROC_FAILED);
    for (int step = 0; !done; step++) {
        int code = MPI_Barrier(WORLD);
        CHECK(step < STEPS_MAX && (step > 0 || code == MPI_SUCCESS) && size_of(WORLD) == 2);
        by_barriers += is_late(code);
        by_sends += swap(words[1], step, !rank);
        done = sum_over(WORLD, by_sends + by_barriers) == TASKS;
        usleep(1000);
    }
    MPI_Finalize();
    if (rank == 0) printf("told of %d by sends and %d by barriers\n", by_sends, by_barriers);
}
