/* Several threads a rank exchange messages of every kind of size with every rank, themselves included,
 * until the file "stop" exists. */
#include <pthread.h>

#include "common.h"

enum { THREADS = 3 };
static const int LENGTHS[] = {0, 1, 19, 20, 1400, 8192, 16384, 16385, 32640, 32641, 65536, 65537, 700001};
enum { KINDS = sizeof LENGTHS / sizeof *LENGTHS, LENGTH_MAX = 700001 };
static int turn;

static void *exchange(void *argument) {
    int tag = (int)(long)argument;
    unsigned char *out = malloc(LENGTH_MAX), *in = malloc(LENGTH_MAX);
    for (int kind = 0; kind < KINDS; kind++) {
        int shift = (turn + kind + tag) % size, to = (rank + shift) % size, from = (rank + size - shift) % size;
        int length = LENGTHS[kind], count;
        MPI_Request send;
        MPI_Status status;
        fill(out, length, rank + turn + tag);
        (turn % 3 == 2 ? MPI_Issend : MPI_Isend)(out, length, MPI_BYTE, to, tag, MPI_COMM_WORLD, &send);
        if (turn % 2) MPI_Probe(from, tag, MPI_COMM_WORLD, &status);
        MPI_Recv(in, LENGTH_MAX, MPI_BYTE, from, tag, MPI_COMM_WORLD, &status);
        MPI_Get_count(&status, MPI_BYTE, &count);
        CHECK(count == length && is_filled(in, length, from + turn + tag));
        MPI_Wait(&send, MPI_STATUS_IGNORE);
    }
    free(out);
    free(in);
    return NULL;
}

int main(void) {
    start(MPI_THREAD_MULTIPLE);
    for (int stop = 0; !stop; turn++) {
        pthread_t threads[THREADS];
        for (long tag = 0; tag < THREADS; tag++) CHECK(!pthread_create(&threads[tag], NULL, exchange, (void *)tag));
        for (int tag = 0; tag < THREADS; tag++) pthread_join(threads[tag], NULL);
        stop = access("stop", F_OK) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
        if (rank == 0) printf("turn %d\n", turn);
    }
    MPI_Finalize();
}
