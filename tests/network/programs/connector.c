/* A program that opens a socket, for `doctor` to warn of. */
#include <mpi.h>
#include <sys/socket.h>

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  int opened = socket(AF_INET, SOCK_STREAM, 0);
  MPI_Finalize();
  return opened < 0;
}
