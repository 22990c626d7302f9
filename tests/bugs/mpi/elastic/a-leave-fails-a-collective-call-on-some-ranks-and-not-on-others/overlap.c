/* Each step starts a scatter of 4 MB a rank, and waits for it after the next barrier. Each rank prints how the one that met a leave ended. */
#include "case.h"

int main(int count, char **arguments) {
    enum { BYTES = 20 << 20, PART = 4 << 20 };
    char *field = malloc(BYTES), *part = malloc(PART);
    int overlaps = atoi(arguments[1]), class = 0;
    MPI_Request request = MPI_REQUEST_NULL;
    for (int at = 0; at < BYTES; at++) field[at] = random();
    begin();
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    for (int known = 0;; known = size) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (overlaps) MPI_Error_class(MPI_Wait(&request, MPI_STATUS_IGNORE), &class);
        if (known && size != known) printf("outcome %d\n", class);
        if (size != known && rank == 0) printf("size %d\n", size);
        MPI_Iscatter(field, PART, MPI_BYTE, part, PART, MPI_BYTE, 0, MPI_COMM_WORLD, &request);
        if (!overlaps) MPI_Error_class(MPI_Wait(&request, MPI_STATUS_IGNORE), &class);
        usleep(100000);
    }
}
