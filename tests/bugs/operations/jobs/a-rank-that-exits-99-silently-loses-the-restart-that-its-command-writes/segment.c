#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Finalize();
    system("for part in $(seq 10); do echo $part; sleep 0.5; done >restart &");
    usleep(300000);
    return atoi(argv[1]);
}
