/* Has errors returned, and reads none. Only a call that succeeds can end its loop. */
#include "check.h"

int main(int count, char **words) {
    start(&count, &words);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    for (int stop = 0, step = 0; !stop; step++) {
        if (MPI_Barrier(WORLD) != MPI_SUCCESS && !step) printf("unadmitted\n");
        else if (!step && rank_in(WORLD) == 0) printf("ranks %d\n", size_of(WORLD));
        int is_asked = exists("stop");
        MPI_Allreduce(&is_asked, &stop, 1, MPI_INT, MPI_MAX, WORLD);
    }
    return MPI_Finalize();
}
