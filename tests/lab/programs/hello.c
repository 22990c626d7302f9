/* Each rank names its host, once all have met. */
#include <mpi.h>
#include <stdio.h>

int main(int count, char **words) {
    char host[MPI_MAX_PROCESSOR_NAME];
    int length, one = 1, ranks;
    MPI_Init(&count, &words);
    MPI_Get_processor_name(host, &length);
    MPI_Allreduce(&one, &ranks, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    printf("%s met %d\n", host, ranks);
    fflush(stdout);
    MPI_Finalize();
}
