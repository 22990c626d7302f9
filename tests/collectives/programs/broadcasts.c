/* Blocking broadcasts, and no call in which ranks could agree on an epoch. Each file that appears starts one more batch. */
#include "../../../examples/common.h"

enum { WORDS = 4096, BATCHES = 3 };
static const int CALLS[BATCHES] = {1, 300, 100};

int main(int count, char **words) {
    static long data[WORDS];
    int rank;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int batch = 0; batch < BATCHES; batch++) {
        for (int call = 0; call < CALLS[batch]; call++) {
            for (int at = 0; at < WORDS; at++) data[at] = rank == 0 ? call + at : -1;
            MPI_Bcast(data, WORDS, MPI_LONG, 0, MPI_COMM_WORLD);
            for (int at = 0; at < WORDS; at++) CHECK(data[at] == call + at, "word %d is %ld", at, data[at]);
        }
        printf("batch %d\n", batch), fflush(stdout);
        for (char name[] = {'0' + batch, 0}; access(name, F_OK);) pause_for(0.01);
    }
    MPI_Finalize();
    return 0;
}
