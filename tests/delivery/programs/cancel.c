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
    unsigned char *bytes = malloc(LARGE), *raced = malloc(LARGE);
    int cancelled;
    MPI_Request request, witness, race;
    MPI_Status status;
    if (rank > 0) MPI_Irecv(bytes, LARGE, MPI_BYTE, 0, 2, MPI_COMM_WORLD, &request);
    if (rank > 0) MPI_Irecv(NULL, 0, MPI_BYTE, 0, 4, MPI_COMM_WORLD, &witness);
    if (rank > 0) MPI_Irecv(raced, LARGE, MPI_BYTE, 0, 5, MPI_COMM_WORLD, &race);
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
            /* The receiver refuses this cancel, unless the send has not left yet. */
            MPI_Issend(bytes, LARGE, MPI_BYTE, peer, 5, MPI_COMM_WORLD, &race);
            cancelled = was_cancelled(&race);
            MPI_Send(&cancelled, 1, MPI_INT, peer, 3, MPI_COMM_WORLD);
        }
        fclose(fopen("wake", "w"));
    } else {
        await_file("wake");
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        MPI_Wait(&witness, MPI_STATUS_IGNORE);
        CHECK(is_filled(bytes, LARGE, 1));
        MPI_Probe(0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
        CHECK(status.MPI_TAG == 3);
        MPI_Recv(&cancelled, 1, MPI_INT, 0, 3, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        CHECK(was_cancelled(&race) == cancelled);
        CHECK(cancelled || is_filled(raced, LARGE, 1));
    }
    MPI_Finalize();
}
