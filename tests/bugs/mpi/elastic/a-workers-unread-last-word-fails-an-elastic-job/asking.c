/* A spawned worker sends its result, and then a last word that its parent has no use for. With an argument the parent receives that too. */
#include "case.h"

int main(int count, char **arguments) {
    MPI_Comm other;
    int value = 42;
    begin();
    MPI_Comm_get_parent(&other);
    if (other != MPI_COMM_NULL) {
        MPI_Send(&value, 1, MPI_INT, 0, 1, other);
        MPI_Send(&value, 1, MPI_INT, 0, 2, other);
    } else {
        MPI_Comm_spawn(arguments[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &other, MPI_ERRCODES_IGNORE);
        for (int tag = 1; tag <= count; tag++) MPI_Recv(&value, 1, MPI_INT, 0, tag, other, MPI_STATUS_IGNORE);
        printf("result %d\n", value);
        usleep(300000);
    }
    return MPI_Finalize();
}
