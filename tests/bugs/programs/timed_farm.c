/* Each worker finishes its task when a file tells it to. The manager prints each result once, in order of arrival. */
#include "case.h"

int main(int count, char **words) {
    begin();
    int task = rank;
    char name[20];
    double began = MPI_Wtime();
    if (rank == 0) {
        puts("started");
        for (int left = size - 1; left; left--) {
            MPI_Recv(&task, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            if (getenv("COUNTER")) printf("%d left\n", left);
            printf("result of task %s%d after %.6f s\n", count > 1 ? words[1] : "", task, MPI_Wtime() - began);
        }
    } else {
        sprintf(name, "task.%d", rank);
        while (access(name, F_OK)) usleep(20000);
        MPI_Send(&task, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
}
