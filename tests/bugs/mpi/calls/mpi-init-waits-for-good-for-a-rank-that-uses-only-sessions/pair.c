#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    int has_world = atoi(argv[1]), sum = 1;
    MPI_Session session;
    MPI_Group all;
    MPI_Comm both;
    puts("started"), fflush(stdout);
    if (has_world) MPI_Init(&argc, &argv);
    MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
    MPI_Group_from_session_pset(session, "mpi://WORLD", &all);
    MPI_Comm_create_from_group(all, "coupler", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &both);
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, both);
    printf("sum %d\n", sum);
    MPI_Comm_free(&both);
    MPI_Group_free(&all);
    MPI_Session_finalize(&session);
    if (has_world) MPI_Finalize();
}
