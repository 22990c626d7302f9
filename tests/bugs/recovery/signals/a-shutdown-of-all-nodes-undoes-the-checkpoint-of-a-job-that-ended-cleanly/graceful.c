/* After a SIGTERM for any rank, all agree to stop, write a checkpoint, call MPI_Finalize and exit with 0. */
#include "case.h"

static volatile sig_atomic_t is_warned;

static void warn(int number) { is_warned = 1; }

int main(int argc, char **argv) {
    char name[32];
    begin();
    signal(SIGTERM, warn);
    puts("running");
    for (int stop = 0; !stop; usleep(20000)) {
        stop = is_warned;
        MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
    }
    sleep(1); /* The checkpoint takes time. */
    sprintf(name, "result.%d", rank);
    FILE *file = fopen(name, "w");
    if (!file || fputs("saved\n", file) < 0 || fclose(file)) return perror(name), 9;
    MPI_Finalize();
    printf("rank %d has saved\n", rank);
    while (argc > 1 && rank == 0 && access("finish", F_OK)) usleep(20000);
    return 0;
}
