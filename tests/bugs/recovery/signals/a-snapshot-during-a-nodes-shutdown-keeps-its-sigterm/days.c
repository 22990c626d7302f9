/* A model that, after a SIGTERM, stops cleanly at the end of its day. The first day ends when the file `finish` exists. */
#include "case.h"

static volatile sig_atomic_t is_warned;

static void warn(int number) { is_warned = 1; }

int main(void) {
    int day = 0;
    begin();
    signal(SIGTERM, warn);
    printf("rank %d has pid %d\n", rank, getpid());
    for (int stop = 0; !stop && day < 10; day++) {
        for (int over = 0; !over; usleep(20000)) {
            over = rank == 0 && !access("finish", F_OK);
            MPI_Allreduce(MPI_IN_PLACE, &over, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
        }
        stop = is_warned;
        MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
    }
    if (rank == 0) printf("%d days\n", day);
    return MPI_Finalize();
}
