/* Leaves every kind of operation unfinished, and rank 1 outside MPI, until `stop` appears. */
#include "check.h"
#include <pthread.h>

enum { LARGE = 1 << 19 };
static int rank, size;

static void *receive_in_a_thread(void *value) {
    MPI_Recv(value, 1, MPI_INT, (rank + 1) % size, 9, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return NULL;
}

int main(void) {
    int provided;
    MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm other;
    MPI_Comm_dup(MPI_COMM_WORLD, &other);
    int next = (rank + 1) % size, previous = (rank + size - 1) % size;
    int *sent = malloc(LARGE * sizeof(int)), *received = malloc(LARGE * sizeof(int));
    for (int at = 0; at < LARGE; at++) sent[at] = at * size + rank;

    int posted = -1, unexpected = -1, threaded = -1, sum = -1;
    MPI_Request requests[4];
    pthread_t thread;
    pthread_create(&thread, NULL, receive_in_a_thread, &threaded);
    MPI_Irecv(&posted, 1, MPI_INT, previous, 1, MPI_COMM_WORLD, &requests[0]);
    MPI_Isend(&rank, 1, MPI_INT, next, 2, MPI_COMM_WORLD, &requests[1]);
    MPI_Issend(sent, LARGE, MPI_INT, next, 3, MPI_COMM_WORLD, &requests[2]);
    if (rank != 1) MPI_Iallreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, other, &requests[3]);

    MPI_File file;
    MPI_Win window;
    int exposed = 0, stored[2] = {-1, -1};
    MPI_File_open(MPI_COMM_WORLD, "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_File_set_view(file, rank * sizeof stored, MPI_INT, MPI_INT, "native", MPI_INFO_NULL);
    MPI_File_write(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_Win_create(&exposed, sizeof exposed, sizeof exposed, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, next, 0, window);
    MPI_Accumulate(&size, 1, MPI_INT, next, 0, 1, MPI_INT, MPI_SUM, window);
    all_say("ready");

    if (rank == 1) {
        while (access("stop", F_OK) != 0) {
            for (volatile int spin = 0; spin < 1000000; spin++) {}
            CHECK(usleep(20000) == 0);
        }
        MPI_Iallreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, other, &requests[3]);
    }
    MPI_Wait(&requests[3], MPI_STATUS_IGNORE);

    MPI_Send(&rank, 1, MPI_INT, next, 1, MPI_COMM_WORLD);
    MPI_Send(&rank, 1, MPI_INT, previous, 9, MPI_COMM_WORLD);
    MPI_Recv(&unexpected, 1, MPI_INT, previous, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Recv(received, LARGE, MPI_INT, previous, 3, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int at = 0; at < 3; at++) MPI_Wait(&requests[at], MPI_STATUS_IGNORE);
    pthread_join(thread, NULL);
    CHECK(posted == previous && unexpected == previous && threaded == next);
    CHECK(sum == size * (size - 1) / 2);
    for (int at = 0; at < LARGE; at++) CHECK(received[at] == at * size + previous);

    MPI_Accumulate(&rank, 1, MPI_INT, next, 0, 1, MPI_INT, MPI_SUM, window);
    MPI_Win_unlock(next, window);
    MPI_Win_free(&window);
    MPI_File_write_all(file, &size, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_read_at(file, 0, stored, 2, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    CHECK(exposed == size + previous && stored[0] == rank && stored[1] == size);
    all_say("ok");
    MPI_Finalize();
}
