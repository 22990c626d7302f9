#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static MPI_File file;
static _Atomic int stops;

static void *write_records(void *unused) {
    for (; !stops; usleep(500))
        if (MPI_File_write_shared(file, "record\n", 7, MPI_CHAR, MPI_STATUS_IGNORE)) puts("failed");
    return NULL;
}

int main(void) {
    int level, size;
    pthread_t logger;
    MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &level);
    setlinebuf(stdout);
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_open(MPI_COMM_WORLD, "log", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    if (rank >= 5) pthread_create(&logger, NULL, write_records, NULL);
    for (int step = 0, ends = 0; !ends; step++, usleep(2000)) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (step == 3 && rank == 0) puts("ready");
        ends = !access("stop", F_OK);
        MPI_Bcast(&ends, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    stops = 1;
    if (rank >= 5) pthread_join(logger, NULL);
    MPI_File_close(&file);
    MPI_Finalize();
}
