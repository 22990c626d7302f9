/* Each rank works by itself, and looks in every step for a temporary file that would tell it to stop. */
#include "case.h"

int main(void) {
    begin();
    char stop[4096];
    snprintf(stop, sizeof stop, "%s/STOP", getenv("TMPDIR"));
    while (access(stop, F_OK)) {
        if (rank == 0) puts("step");
        usleep(100000);
    }
    MPI_Finalize();
}
