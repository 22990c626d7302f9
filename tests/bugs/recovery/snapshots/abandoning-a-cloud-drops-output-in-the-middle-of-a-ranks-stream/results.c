/* Saves a file and prints 40 results in each step, until the file `finish` exists.
   Output is buffered in blocks, as it is by default on a pipe. */
#include "case.h"

int main(void) {
    char name[32];
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    snprintf(name, sizeof name, "state.%d", rank);

    for (int line = 0; line % 40 || access("finish", F_OK); line++) {
        if (line % 40 == 0) {
            int file = open(name, O_WRONLY | O_CREAT, 0644);
            write(file, &line, sizeof line), close(file), usleep(2000);
        }
        printf("result %08d of rank %d is %08d\n", line, rank, line);
    }
    MPI_Finalize();
}
