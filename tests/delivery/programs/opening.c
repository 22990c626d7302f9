/* Each rank of the first half sends long payloads to each of the second, just as their direct session opens. */
#include "common.h"

enum { CHUNK_BYTES = 32640, PAYLOADS = 3 };

int main(int count, char **arguments) {
    start(MPI_THREAD_SINGLE);
    CHECK(count == 2);
    int half = size / 2, sends = rank < half;
    for (int step = 0; step < half; step++) {
        int peer = sends ? half + (rank + step) % half : (rank - step) % half;
        unsigned seed = atoi(arguments[1]) * 9973 + (sends ? rank : peer) * 131 + step;
        int turns = rand_r(&seed) % 4, length = CHUNK_BYTES * (9 + rand_r(&seed) % 24);
        unsigned char *bytes = calloc(PAYLOADS, length);
        if (sends) fill(bytes, PAYLOADS * length, step);
        for (int turn = 0; turn < turns; turn++)
            MPI_Sendrecv_replace(&turn, 1, MPI_INT, peer, 0, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        for (int at = 0; at < PAYLOADS * length; at += length) {
            if (sends) MPI_Send(bytes + at, length, MPI_BYTE, peer, 1, MPI_COMM_WORLD);
            else MPI_Recv(bytes + at, length, MPI_BYTE, peer, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        }
        CHECK(is_filled(bytes, PAYLOADS * length, step));
        free(bytes);
    }
    MPI_Finalize();
}
