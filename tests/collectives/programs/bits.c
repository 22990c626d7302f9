/* Repeats floating-point reductions whose bits depend on the order of additions, and aborts if a
 * round differs from the first. Rank 0 prints a hash of every rank's results. */
#include <xmmintrin.h>

#include "../../../examples/common.h"

#define WORLD MPI_COMM_WORLD
enum { LONG = 9000 };
static int rank, size;
static double values[LONG], results[LONG], waiting[LONG];

static uint64_t fold(uint64_t hash, const double *from, int count) {
    for (int at = 0; at < count; at++) {
        uint64_t bits;
        memcpy(&bits, &from[at], sizeof bits);
        hash = mix(hash ^ bits);
    }
    return hash;
}

/* Neither commutative nor exactly associative. */
static void damped(void *left, void *right, int *count, MPI_Datatype *datatype) {
    (void)datatype;
    for (int at = 0; at < *count; at++) ((double *)right)[at] += 0.3 * ((double *)left)[at];
}

static uint64_t one_round(MPI_Op own, MPI_Comm reversed) {
    uint64_t hash = 0;
    MPI_Request request;
    MPI_Iallreduce(values, waiting, LONG, MPI_DOUBLE, own, WORLD, &request);
    for (int count = 3; count <= LONG; count *= LONG / 3) {
        MPI_Allreduce(values, results, count, MPI_DOUBLE, MPI_SUM, WORLD);
        uint64_t sum = fold(0, results, count), first = fold(0, results, 3);
        MPI_Allreduce(values, results, 3, MPI_DOUBLE, MPI_SUM, WORLD);
        CHECK(fold(0, results, 3) == first, "the length of a vector changed its bits");
        MPI_Reduce(values, results, count, MPI_DOUBLE, MPI_SUM, size - 2, WORLD);
        CHECK(rank != size - 2 || fold(0, results, count) == sum, "reduce and allreduce differ");
        MPI_Scan(values, results, count, MPI_DOUBLE, MPI_SUM, WORLD);
        hash = fold(hash ^ sum, results, count);
        MPI_Allreduce(values, results, count, MPI_DOUBLE, own, reversed);
        hash = fold(hash, results, count);
    }
    /* Whichever ranks do the additions, their own rounding must not show. */
    MPI_Allreduce(values, results, LONG, MPI_DOUBLE, MPI_SUM, WORLD);
    uint64_t nearest = fold(0, results, LONG);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    _MM_SET_ROUNDING_MODE(rank % 2 ? _MM_ROUND_UP : _MM_ROUND_DOWN);
    MPI_Allreduce(values, results, LONG, MPI_DOUBLE, MPI_SUM, WORLD);
    _MM_SET_ROUNDING_MODE(_MM_ROUND_NEAREST);
    CHECK(fold(0, results, LONG) == nearest, "a rank's rounding mode changed a sum");
    MPI_Reduce_scatter_block(values, results, LONG / size, MPI_DOUBLE, MPI_SUM, WORLD);
    hash = mix(fold(fold(hash, results, LONG / size), waiting, LONG) + rank);
    MPI_Allreduce(MPI_IN_PLACE, &hash, 1, MPI_UINT64_T, MPI_BXOR, WORLD);
    return hash;
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &size);
    for (int at = 0; at < LONG; at++) {
        uint64_t random = mix((uint64_t)rank << 32 | at);
        values[at] = (double)(int64_t)random / (1ull << random % 40);
    }
    MPI_Op own;
    MPI_Comm reversed;
    MPI_Op_create(damped, 0, &own);
    MPI_Comm_split(WORLD, 0, -rank, &reversed);
    uint64_t first = one_round(own, reversed);
    for (int stop = 0; !stop; pause_for(0.02)) {
        CHECK(one_round(own, reversed) == first, "the bits changed");
        if (rank == 0) printf("bits %016lx\n", first), fflush(stdout);
        stop = rank == 0 && access("stop", F_OK) == 0;
        MPI_Bcast(&stop, 1, MPI_INT, 0, WORLD);
    }
    MPI_Finalize();
    return 0;
}
