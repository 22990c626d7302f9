/* Sums 1 and many tiny numbers in each rounding direction, by every kind of reduction. */
#include <fenv.h>

#include "../../../examples/common.h"

#define WORLD MPI_COMM_WORLD
enum { LONG = 60000 };
static int rank, size;
static double values[LONG], sums[LONG];

/* Only a sum that was rounded upwards is above 1. */
static void expect(int is_above, int count, const char *call) {
    for (int at = 0; at < count; at++) CHECK((sums[at] > 1) == is_above, "%s gave %a", call, sums[at]);
    memset(sums, 0, sizeof sums);
}

static void reduce(int is_above, int count) {
    MPI_Request request;
    MPI_Allreduce(values, sums, count, MPI_DOUBLE, MPI_SUM, WORLD);
    expect(is_above, count, "allreduce");
    MPI_Reduce(values, sums, count, MPI_DOUBLE, MPI_SUM, size - 1, WORLD);
    expect(is_above, rank == size - 1 ? count : 0, "reduce");
    MPI_Reduce_scatter_block(values, sums, count / size, MPI_DOUBLE, MPI_SUM, WORLD);
    expect(is_above, count / size, "reduce_scatter");
    MPI_Scan(values, sums, count, MPI_DOUBLE, MPI_SUM, WORLD);
    expect(is_above && rank > 0, count, "scan");
    /* The direction at the start counts, whatever it is when the values are combined. */
    int direction = fegetround();
    MPI_Iallreduce(values, sums, count, MPI_DOUBLE, MPI_SUM, WORLD, &request);
    fesetround(is_above ? FE_DOWNWARD : FE_UPWARD);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    fesetround(direction);
    expect(is_above, count, "iallreduce");
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &size);
    for (int at = 0; at < LONG; at++) values[at] = rank == 0 ? 1 : 1e-30;
    MPI_Request persistent;
    MPI_Allreduce_init(values, sums, 1, MPI_DOUBLE, MPI_SUM, WORLD, MPI_INFO_NULL, &persistent);
    double *total;
    MPI_Win window;
    MPI_Win_allocate(sizeof *total, 1, MPI_INFO_NULL, WORLD, &total, &window);
    for (int round = 0; round < 4; round++) {
        int is_above = round % 2 == 0;
        fesetround(is_above ? FE_UPWARD : round == 1 ? FE_TONEAREST : FE_TOWARDZERO);
        reduce(is_above, size), reduce(is_above, 8192), reduce(is_above, LONG);
        MPI_Start(&persistent);
        MPI_Wait(&persistent, MPI_STATUS_IGNORE);
        expect(is_above, 1, "a persistent allreduce");

        long double wide = values[0];
        MPI_Allreduce(MPI_IN_PLACE, &wide, 1, MPI_LONG_DOUBLE, MPI_SUM, WORLD);
        CHECK((wide > 1) == is_above, "a long double came out as %La", wide);

        sums[0] = 1;
        MPI_Reduce_local((double[]){1e-30}, sums, 1, MPI_DOUBLE, MPI_SUM);
        expect(is_above, 1, "reduce_local");

        *total = 1;
        MPI_Win_fence(0, window);
        MPI_Accumulate((double[]){1e-30}, 1, MPI_DOUBLE, (rank + 1) % size, 0, 1, MPI_DOUBLE, MPI_SUM, window);
        MPI_Win_fence(0, window);
        sums[0] = *total;
        expect(is_above, 1, "accumulate");
    }
    MPI_Win_free(&window);
    MPI_Request_free(&persistent);
    MPI_Finalize();
    return 0;
}
