/* Rank 0 cancels sends to every other rank, which make no MPI call meanwhile. */
#include "common.h"

enum { LARGE = 20 << 20 };

static int was_cancelled(MPI_Request *request) {
    int cancelled;
    MPI_Status status;
    MPI_Cancel(request);
    MPI_Wait(request, &status);
    MPI_Test_cancelled(&status, &cancelled);
    return cancelled;
}

int main(void) {
    start(MPI_THREAD_SINGLE);
    unsigned char *bytes = malloc(LARGE);
    MPI_Request request, witness;
    MPI_Status status;
    if (rank > 0) MPI_Irecv(bytes, LARGE, MPI_BYTE, 0, 2, MPI_COMM_WORLD, &request);
    if (rank > 0) MPI_Irecv(NULL, 0, MPI_BYTE, 0, 4, MPI_COMM_WORLD, &witness);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        fill(bytes, LARGE, 1);
        for (int peer = 1; peer < size; peer++) {
            MPI_Issend(bytes, 8, MPI_BYTE, peer, 1, MPI_COMM_WORLD, &request);
            CHECK(was_cancelled(&request));
            MPI_Isend(bytes, LARGE, MPI_BYTE, peer, 1, MPI_COMM_WORLD, &request);
            CHECK(was_cancelled(&request));
            MPI_Issend(bytes, LARGE, MPI_BYTE, peer, 2, MPI_COMM_WORLD, &request);
            /* Messages keep their order, so that one has matched once this has. */
            MPI_Ssend(NULL, 0, MPI_BYTE, peer, 4, MPI_COMM_WORLD);
            CHECK(!was_cancelled(&request));
            MPI_Send(NULL, 0, MPI_BYTE, peer, 3, MPI_COMM_WORLD);
        }
        fclose(fopen("wake", "w"));
    } else {
        await_file("wake");
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        MPI_Wait(&witness, MPI_STATUS_IGNORE);
        CHECK(is_filled(bytes, LARGE, 1));
        MPI_Probe(0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
        CHECK(status.MPI_TAG == 3);
        MPI_Recv(NULL, 0, MPI_BYTE, 0, 3, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    MPI_Finalize();
}
