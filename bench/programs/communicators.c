/* The median time of an allreduce and of each way to make a communicator, over the whole world. */
#include "../../examples/common.h"

enum { REPEATS = 9 };
static int rank, size;

static void check_and_free(MPI_Comm made, int expected) {
    int got;
    MPI_Comm_size(made, &got);
    CHECK(got == expected, "a communicator has %d ranks, not %d", got, expected);
    MPI_Comm_free(&made);
}

static void allreduce(void) {
    long mine = rank, sum;
    MPI_Allreduce(&mine, &sum, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    CHECK(sum == (long)size * (size - 1) / 2, "the sum is wrong");
}

static void split(void) {
    MPI_Comm made;
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, -rank, &made);
    check_and_free(made, (size + 1 - rank % 2) / 2);
}

static void duplicate(void) {
    MPI_Comm made;
    MPI_Comm_dup(MPI_COMM_WORLD, &made);
    check_and_free(made, size);
}

static void cartesian(void) {
    MPI_Comm made;
    int extents[2] = {0, 0}, periodic[2] = {1, 1};
    MPI_Dims_create(size, 2, extents);
    MPI_Cart_create(MPI_COMM_WORLD, 2, extents, periodic, 0, &made);
    check_and_free(made, size);
}

static int compare(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

/* Calls are timed in pairs: when one domain runs ahead of the others, single calls are long and short by turns. */
static void measure(const char *name, void (*call)(void)) {
    double seconds[REPEATS];
    call();
    for (int at = 0; at < REPEATS; at++) {
        double began = MPI_Wtime();
        call(), call();
        seconds[at] = (MPI_Wtime() - began) / 2;
    }
    qsort(seconds, REPEATS, sizeof *seconds, compare);
    if (rank == 0) printf("%s-ms %.1f\n", name, seconds[REPEATS / 2] * 1e3);
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    measure("allreduce", allreduce);
    measure("split", split);
    measure("dup", duplicate);
    measure("cart", cartesian);
    if (rank == 0) printf("communicators: ok ranks %d\n", size);
    MPI_Finalize();
    return 0;
}
