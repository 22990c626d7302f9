/* An elastic loop with a persistent sum, which it makes again whenever it is told that the world has changed. */
#include "check.h"

int main(int count, char **words) {
    start(&count, &words);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    MPI_Request sum = MPI_REQUEST_NULL;
    int mine[2] = {1}, totals[2] = {0};
    while (!totals[1]) {
        MPI_Barrier(WORLD);
        int size = size_of(WORLD);
        mine[1] = exists("stop");
        int code = MPI_Start(&sum);
        if (code != MPI_SUCCESS) {
            CHECK(class_of(code) == MPI_ERR_REQUEST && size != totals[0]);
            if (sum != MPI_REQUEST_NULL) MPI_Request_free(&sum);
            MPI_Allreduce_init(mine, totals, 2, MPI_INT, MPI_SUM, WORLD, MPI_INFO_NULL, &sum);
            MPI_Start(&sum);
            if (rank_in(WORLD) == 0) printf("ranks %d\n", size);
        }
        CHECK(MPI_Wait(&sum, MPI_STATUS_IGNORE) == MPI_SUCCESS && totals[0] == size);
    }
    return MPI_Finalize();
}
