#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static MPI_File file;
static _Atomic int is_over;

static void *log_on(void *unused) {
    FILE *confirmed = fopen("confirmed", "w");
    for (int number = 0; !is_over; number++) {
        char record[16];
        int length = sprintf(record, "%07d\n", number);
        if (!MPI_File_write_shared(file, record, length, MPI_CHAR, MPI_STATUS_IGNORE)) fputs(record, confirmed);
        usleep(500);
    }
    fclose(confirmed);
    return NULL;
}

int main(int argc, char **argv) {
    int level, rank, size;
    pthread_t logger;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_open(MPI_COMM_WORLD, "log", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    if (rank == 1) pthread_create(&logger, NULL, log_on, NULL);
    for (int step = 0, left = 20; left; step++, left -= size < 3) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && step == 2) puts("ready"), fflush(stdout);
        usleep(50000);
    }
    is_over = 1;
    if (rank == 1) pthread_join(logger, NULL);
    MPI_File_close(&file);
    MPI_Finalize();
}
