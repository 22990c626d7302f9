/* Has the symbols that mark a program as built for Open MPI, or as holding an MPI of its own. */
#ifdef OPEN_MPI
int ompi_mpi_comm_world;
#else
int PMPI_Init(void) { return 0; }
#endif

int main(void) { return 0; }
