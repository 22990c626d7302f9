/* Ranks 1 and 2 exchange messages for 20 s, and rank 1 prints the longest exchange in seconds. */
#include "case.h"

int main(void) {
    double longest = 0;
    begin();
    for (int step = 0, stop = 0; rank && !stop; step++, usleep(200000)) {
        double began = MPI_Wtime();
        static double first;
        if (!step) first = began;
        int mine = began - first > 20, theirs;
        MPI_Sendrecv(&mine, 1, MPI_INT, 3 - rank, 0, &theirs, 1, MPI_INT, 3 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (MPI_Wtime() - began > longest) longest = MPI_Wtime() - began;
        if (rank == 1 && step == 3) puts("ready");
        stop = mine || theirs;
    }
    if (rank == 1) printf("longest %.0f\n", longest);
    MPI_Finalize();
}
