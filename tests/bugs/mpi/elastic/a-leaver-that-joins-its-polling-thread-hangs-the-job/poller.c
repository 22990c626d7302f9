/* A thread polls for messages. An exit handler tells it to stop and joins it, as a static object's destructor would. */
#include "case.h"
#include <pthread.h>

static _Atomic int is_over;
static int polls, is_joined;
static pthread_t thread;
static MPI_Comm own;

static void *poll_messages(void *unused) {
    for (int found; !is_over; usleep(1000))
        if (polls) MPI_Iprobe(MPI_ANY_SOURCE, 0, own, &found, MPI_STATUS_IGNORE);
    return NULL;
}

static void stop_polling(void) {
    is_over = 1;
    if (!is_joined++) pthread_join(thread, NULL);
}

int main(int count, char **arguments) {
    int level;
    polls = atoi(arguments[1]);
    MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_dup(MPI_COMM_WORLD, &own);
    pthread_create(&thread, NULL, poll_messages, NULL);
    atexit(stop_polling);
    for (int step = 0, stop = 0; !stop; step++, usleep(10000)) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && step == 3) puts("running"), fflush(stdout);
        stop = rank == 0 && access("end", F_OK) == 0;
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    stop_polling();
    MPI_Finalize();
}
