/* Each worker finishes when a file tells it to. The manager logs the results in order of arrival. */
#include "case.h"

int main(void) {
    begin();
    int block = 64 * rank;
    char name[20];
    double began = MPI_Wtime();
    if (rank == 0) {
        puts("started");
        for (int count = 1; count < size; count++) {
            MPI_Recv(&block, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            printf("result %d after %.6f s\n  passed with block size (kB): %d\n", count, MPI_Wtime() - began, block);
        }
    } else {
        sprintf(name, "task.%d", rank);
        while (access(name, F_OK)) usleep(20000);
        MPI_Send(&block, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
