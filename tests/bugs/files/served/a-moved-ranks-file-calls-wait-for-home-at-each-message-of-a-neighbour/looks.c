/* Rank 1 opens one input again and again, and hears from nobody. With an argument, ranks 0 and 2 talk meanwhile. */
#include "case.h"

int main(int argc, char **argv) {
    int done = 0, slow = 0;
    begin();
    ready();
    if (rank == 1) {
        for (int count = 0; count < 40; count++) {
            usleep(20000);
            double began = MPI_Wtime();
            close(open("input", O_RDONLY));
            slow += MPI_Wtime() - began > 0.035;
        }
        printf("slow %d\n", slow);
        MPI_Send(NULL, 0, MPI_INT, 2, 1, MPI_COMM_WORLD);
    }
    while (argc > 1 && rank != 1 && !done) {
        if (rank == 2) MPI_Iprobe(1, 1, MPI_COMM_WORLD, &done, MPI_STATUS_IGNORE);
        int heard;
        MPI_Sendrecv(&done, 1, MPI_INT, 2 - rank, 0, &heard, 1, MPI_INT, 2 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        done |= heard;
    }
    if (rank == 2) MPI_Recv(NULL, 0, MPI_INT, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return end(1, "");
}
