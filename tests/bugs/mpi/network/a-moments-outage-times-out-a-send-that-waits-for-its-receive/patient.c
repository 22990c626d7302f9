/* Rank 0 sends 100 MB to rank 1, which is busy for 12 s and until it finds the file `go`. */
#include "case.h"

int main(void) {
    enum { BYTES = 100 << 20 };
    char *field = calloc(1, BYTES);
    begin();
    if (rank == 0) MPI_Send(field, BYTES, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
    else {
        sleep(12);
        puts("waited");
        while (access("go", F_OK)) usleep(50000);
        MPI_Recv(field, BYTES, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    return end(1, "");
}
