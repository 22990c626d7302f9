/* Rank 3 is killed, or leaves. In each step after that, ranks 1 and 2 meet an error on an older communicator and go to
 * the barrier, while rank 0 waits for them in another way. */
#include "check.h"

enum { RECEIVE, PROBE, SEND, SYNCHRONOUS_SEND, EXCHANGE, ANY, SOME, EXPECTED_SENDS, WAYS };
enum { BYTES = 1 << 20 };
static char out[BYTES], in[2][BYTES];

static int await_either(int way, MPI_Comm old) {
    MPI_Request both[2];
    MPI_Status statuses[2];
    int which[2], done;
    MPI_Irecv(in[0], BYTES, MPI_BYTE, 1, way, old, &both[0]);
    MPI_Issend(out, BYTES, MPI_BYTE, 2, way, old, &both[1]);
    int code = way == ANY ? MPI_Waitany(2, both, which, statuses) : MPI_Waitsome(2, both, &done, which, statuses);
    if (code == MPI_ERR_IN_STATUS) code = statuses[0].MPI_ERROR;
    MPI_Waitall(2, both, statuses);
    return code;
}

static int await(int way, MPI_Comm old) {
    MPI_Status status;
    if (way == PROBE) return MPI_Probe(1, way, old, &status);
    if (way == SEND) return MPI_Send(out, BYTES, MPI_BYTE, 1, way, old);
    if (way == SYNCHRONOUS_SEND) return MPI_Ssend(out, 1, MPI_BYTE, 2, way, old);
    if (way == EXCHANGE) return MPI_Sendrecv(out, BYTES, MPI_BYTE, 1, way, in[0], BYTES, MPI_BYTE, 2, way, old, &status);
    if (way == ANY || way == SOME) return await_either(way, old);
    return MPI_Recv(in[0], BYTES, MPI_BYTE, 2, way, old, &status);
}

int main(int count, char **words) {
    MPI_Comm old;
    start(&count, &words);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_dup(WORLD, &old);
    if (rank_in(WORLD) == 0) puts("ready");
    for (; MPI_Barrier(WORLD), size_of(WORLD) == 4; usleep(10000))
        if (rank_in(WORLD) == 3 && exists("kill")) raise(SIGKILL);

    int rank = rank_in(WORLD), found;
    for (int way = 0; way < WAYS; way++) {
        MPI_Request expected[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
        MPI_Status statuses[2];
        int code = rank == 0 ? await(way, old) : MPI_Barrier(old);
        CHECK(class_of(code) == (exists("kill") ? MPIX_ERR_PROC_FAILED : MPI_ERR_PROC_ABORTED));
        /* A rank in the barrier still takes what it has a receive for. */
        for (int at = 0; way == EXPECTED_SENDS && at < 2; at++) {
            if (rank == 0) CHECK(own_code(MPI_Ssend(out, BYTES, MPI_BYTE, 2, way, old)) == MPI_SUCCESS);
            if (rank == 2) MPI_Irecv(in[at], BYTES, MPI_BYTE, 0, way, old, &expected[at]);
        }
        CHECK(own_code(MPI_Barrier(WORLD)) == MPI_SUCCESS && MPI_Waitall(2, expected, statuses) == MPI_SUCCESS);
        if (way <= EXCHANGE) CHECK(MPI_Iprobe(0, way, old, &found, statuses) == MPI_SUCCESS && !found);
    }
    if (rank == 0) puts("stranded: ok");
    MPI_Finalize();
}
