/* A library that stands between a program and its barriers, in C and in Fortran. */
#include <mpi.h>

static volatile int barriers;

int MPI_Barrier(MPI_Comm comm) {
    int code = PMPI_Barrier(comm);
    barriers++;
    return code;
}

void mpi_barrier_(MPI_Fint *comm, MPI_Fint *code) { *code = MPI_Barrier(MPI_Comm_f2c(*comm)); }
