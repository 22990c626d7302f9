/* With no argument it only starts. Otherwise it uses one thing that MPICH 5 has. */
#include "case.h"

int main(int count, char **arguments) {
    begin();
    int right = 1;
    if (count > 1 && !strcmp(arguments[1], "point")) {
        MPI_Comm line, point;
        MPI_Cart_create(MPI_COMM_WORLD, 1, &size, (int[]){0}, 0, &line);
        MPI_Cart_sub(line, (int[]){0}, &point);
        right = point != MPI_COMM_NULL;
    }
#ifdef MPIX_BFLOAT16
    short one = 0x3f80;
    if (count > 1 && !strcmp(arguments[1], "bfloat")) MPI_Bcast(&one, 1, MPIX_BFLOAT16, 0, MPI_COMM_WORLD);
#endif
    return end(right, "MPI_Cart_sub gave MPI_COMM_NULL");
}
