/* Sends itself messages, each of which makes three records in a history. */
#include <mpi.h>
#include <unistd.h>

int main(int count, char **words) {
    MPI_Init(&count, &words);
    for (int sent = 0, received; sent < 20000; sent++) {
        if (sent == 1) usleep(200000); /* Then the next record finds its batch overdue. */
        MPI_Sendrecv(&sent, 1, MPI_INT, 0, 0, &received, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    return MPI_Finalize();
}
