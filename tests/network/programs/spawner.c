/* A program that starts a child process, for `doctor` to warn of. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  int status = pclose(popen("true", "r"));
  MPI_Finalize();
  return status != 0;
}
