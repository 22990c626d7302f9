/* One thread keeps sending to its own rank, while the other aborts. An exit handler takes a second. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void linger(void) { sleep(1); }

static void *exchange(void *unused) {
    int word = 0;
    while (MPI_Sendrecv_replace(&word, 1, MPI_INT, 0, 0, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) == MPI_SUCCESS) usleep(1000);
    dprintf(1, "a call failed\n");
    return unused;
}

int main(int count, char **words) {
    int level;
    pthread_t thread;
    MPI_Init_thread(&count, &words, MPI_THREAD_MULTIPLE, &level);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    atexit(linger);
    if (count > 1) pthread_create(&thread, NULL, exchange, NULL);
    MPI_Abort(MPI_COMM_WORLD, 7);
}
