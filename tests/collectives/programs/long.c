/* Reductions of 40 MB, in place and not, against the documented order for five ranks. Prints how far the
 * first one raised the peak of each rank's memory. */
#include <sys/resource.h>

#include "../../mpi/programs/check.h"

enum { ITEMS = 5000003, RANKS = 5 };

static double value(int rank, int at) { return 1.0 / (1 + at % 1000 + 7 * rank); }

static void fill(double *vector, int rank) {
    for (int at = 0; at < ITEMS; at++) vector[at] = value(rank, at);
}

static void check_sum(const double *sum) {
    for (int at = 0; at < ITEMS; at++)
        CHECK(sum[at] == ((value(0, at) + value(1, at)) + (value(2, at) + value(3, at))) + value(4, at));
}

static long peak_kib(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss;
}

int main(int count, char **words) {
    static double own[ITEMS], sum[ITEMS];
    start(&count, &words);
    int rank = rank_in(WORLD);
    CHECK(size_of(WORLD) == RANKS);
    fill(own, rank), fill(sum, rank);
    long before = peak_kib();
    MPI_Allreduce(MPI_IN_PLACE, sum, ITEMS, MPI_DOUBLE, MPI_SUM, WORLD);
    printf("grew %ld\n", peak_kib() - before);
    check_sum(sum);
    fill(sum, rank);
    MPI_Reduce(rank == 3 ? MPI_IN_PLACE : own, rank == 3 ? sum : NULL, ITEMS, MPI_DOUBLE, MPI_SUM, 3, WORLD);
    if (rank == 3) check_sum(sum);
    memset(sum, 0, sizeof sum);
    MPI_Allreduce(own, sum, ITEMS, MPI_DOUBLE, MPI_SUM, WORLD);
    check_sum(sum);
    return MPI_Finalize();
}
