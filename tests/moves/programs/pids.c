/* Each rank prints its pid once, and takes part in an elastic loop until the file `stop` appears.
 * With an argument it ends at once. */
#include "check.h"

int main(int count, char **arguments) {
    MPI_Init(&count, &arguments);
    printf("pid %d\n", getpid());
    fflush(stdout);
    while (count == 1) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (all_stop()) break;
        usleep(10000);
    }
    all_say("ok");
    MPI_Finalize();
}
