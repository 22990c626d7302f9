/* Says so if its input is late, and then prints three results. */
#include "case.h"

int main(void) {
    begin();
    if (rank == 0) {
        puts("started");
        while (access("go", F_OK)) usleep(20000);
        if (access("input", F_OK)) puts("waiting for input");
        while (access("input", F_OK)) usleep(20000);
        for (int result = 1; result <= 3; result++) {
            while (result == 2 && access("finish", F_OK)) usleep(20000);
            printf("result %d\n", result);
        }
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
}
