/* Broadcasts with no blocking call. Each file that appears starts one more batch. */
#include "../../../examples/common.h"

enum { WORDS = 4096, CALLS = 48, BATCHES = 4 };
static long data[CALLS][WORDS];
static int rank;

static void fill(long *words, long value) {
    for (int at = 0; at < WORDS; at++) words[at] = rank == 0 ? value + at : -1;
}

static void expect(const long *words, long value) {
    for (int at = 0; at < WORDS; at++) CHECK(words[at] == value + at, "word %d is %ld", at, words[at]);
}

int main(int count, char **words) {
    MPI_Request persistent, requests[CALLS];
    MPI_Status statuses[CALLS];
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Bcast_init(data[0], WORDS, MPI_LONG, 0, MPI_COMM_WORLD, MPI_INFO_NULL, &persistent);
    if (rank == 0) printf("ready\n"), fflush(stdout);
    for (int batch = 0; batch < BATCHES; batch++) {
        char name[] = {'0' + batch, 0};
        while (access(name, F_OK)) pause_for(0.01);
        /* All are open at once, so that some must wait to learn their epoch. */
        for (int call = 0; call < CALLS; call++) {
            fill(data[call], call);
            MPI_Ibcast(data[call], WORDS, MPI_LONG, 0, MPI_COMM_WORLD, &requests[call]);
        }
        MPI_Waitall(CALLS, requests, statuses);
        for (int call = 0; call < CALLS; call++) expect(data[call], call);
        for (int call = 0; call < CALLS; call++) {
            fill(data[0], call);
            MPI_Start(&persistent);
            MPI_Wait(&persistent, MPI_STATUS_IGNORE);
            expect(data[0], call);
        }
        printf("batch %d\n", batch), fflush(stdout);
    }
    MPI_Request_free(&persistent);
    MPI_Finalize();
    return 0;
}
