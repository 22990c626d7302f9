/* All ranks but four die at seeded moments, some in pairs, during a loop of barriers. Between two barriers
 * each rank needs its neighbour, so one that passed a barrier alone would hang or see another step. */
#include <sys/time.h>

#include "check.h"

int main(int count, char **words) {
    start(&count, &words);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    int first = rank_in(WORLD), doomed = first % 5 != 2;
    srand(first + 1);
    for (int step = 0, size = 0; size != 4; step++) {
        /* The alarm's default action ends the process. */
        if (doomed && step == 10 + 12 * (first * 2 / 3))
            setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 1 + rand() % 8000}, NULL);
        CHECK(own_code(MPI_Barrier(WORLD)) == MPI_SUCCESS);
        size = size_of(WORLD);
        int rank = rank_in(WORLD), mine[2] = {step, size}, theirs[2];
        int code = MPI_Sendrecv(mine, 2, MPI_INT, (rank + 1) % size, step, theirs, 2, MPI_INT, (rank + size - 1) % size, step,
                                WORLD, MPI_STATUS_IGNORE);
        CHECK(own_code(code) ? class_of(code) == MPIX_ERR_PROC_FAILED : !memcmp(mine, theirs, sizeof mine));
    }
    if (sum_over(WORLD, 1) == 4 && rank_in(WORLD) == 0) puts("deaths: ok with 4 ranks");
    claim_late_errors();
    return MPI_Finalize();
}
