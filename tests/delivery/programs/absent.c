/* Rank 0 posts a large send and a large receive for each other rank, and then makes no MPI call until
 * the file "wake" exists. The others finish their side meanwhile, and then wait in a barrier. */
#include <sys/resource.h>

#include "common.h"

enum { BYTES = 6 << 20 };

static long sleeps(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_nvcsw;
}

static double processor_seconds(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

int main(void) {
    start(MPI_THREAD_SINGLE);
    unsigned char *out = malloc(BYTES), *in = malloc((size_t)size * BYTES);
    fill(out, BYTES, rank);
    if (rank == 0) {
        MPI_Request *requests = calloc(2 * size, sizeof *requests);
        for (int peer = 1; peer < size; peer++) {
            MPI_Isend(out, BYTES, MPI_BYTE, peer, 0, MPI_COMM_WORLD, &requests[2 * peer]);
            MPI_Irecv(in + (size_t)peer * BYTES, BYTES, MPI_BYTE, peer, 0, MPI_COMM_WORLD, &requests[2 * peer + 1]);
        }
        await_file("wake");
        for (int at = 2; at < 2 * size; at++) MPI_Wait(&requests[at], MPI_STATUS_IGNORE);
        for (int peer = 1; peer < size; peer++) CHECK(is_filled(in + (size_t)peer * BYTES, BYTES, peer));
        MPI_Barrier(MPI_COMM_WORLD);
    } else {
        /* No receive is posted for this one. */
        MPI_Send(out, 8192, MPI_BYTE, 0, 1, MPI_COMM_WORLD);
        MPI_Ssend(out, BYTES, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
        MPI_Recv(in, BYTES, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        CHECK(is_filled(in, BYTES, 0));
        printf("exchanged\n");
        double seconds = MPI_Wtime(), processor = processor_seconds();
        long before = sleeps();
        MPI_Barrier(MPI_COMM_WORLD);
        printf("waited %f busy %f sleeps %ld\n", MPI_Wtime() - seconds, processor_seconds() - processor, sleeps() - before);
    }
    MPI_Finalize();
}
