/* Rounds of one-sided updates and of MPI-IO on one open file, each checked, until `stop` exists. */
#include "../../../examples/common.h"

#define WORLD MPI_COMM_WORLD
#ifndef WORDS
#define WORDS 2000
#endif
static int rank, size;

/* A count under an exclusive lock and one by atomic addition, both on the last rank. */
static void count_in(MPI_Win window, long round) {
    long one = 1, before, both[2];
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, size - 1, 0, window);
    MPI_Get(&before, 1, MPI_LONG, size - 1, 0, 1, MPI_LONG, window);
    MPI_Win_flush(size - 1, window);
    before++;
    MPI_Put(&before, 1, MPI_LONG, size - 1, 0, 1, MPI_LONG, window);
    MPI_Win_unlock(size - 1, window);
    MPI_Win_lock_all(0, window);
    MPI_Fetch_and_op(&one, &before, MPI_LONG, size - 1, 1, MPI_SUM, window);
    MPI_Win_unlock_all(window);
    MPI_Barrier(WORLD);
    MPI_Win_fence(0, window);
    MPI_Get(both, 2, MPI_LONG, size - 1, 0, 2, MPI_LONG, window);
    MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
    CHECK(both[0] == round * size && both[1] == round * size, "counts of %ld and %ld", both[0], both[1]);
}

/* Words are interleaved rank by rank. Readers wait only for a barrier, as HDF5 does. */
static void write_and_read(MPI_File file, MPI_Datatype comb, long round) {
    long words[WORDS];
    for (int at = 0; at < WORDS; at++) words[at] = round + at * size + rank;
    MPI_File_set_view(file, rank * sizeof(long), MPI_LONG, comb, "native", MPI_INFO_NULL);
    if (round % 2) MPI_File_write_all(file, words, WORDS, MPI_LONG, MPI_STATUS_IGNORE);
    else MPI_File_write(file, words, WORDS, MPI_LONG, MPI_STATUS_IGNORE);
    MPI_File_set_view(file, 0, MPI_LONG, MPI_LONG, "native", MPI_INFO_NULL);
    MPI_Barrier(WORLD);
    MPI_File_read_ordered(file, words, WORDS, MPI_LONG, MPI_STATUS_IGNORE);
    for (int at = 0; at < WORDS; at++)
        CHECK(words[at] == round + rank * WORDS + at, "round %ld read %ld at %d", round, words[at], at);
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &size);
    long *memory, round = 0;
    MPI_Win window;
    MPI_Win_allocate(2 * sizeof(long), sizeof(long), MPI_INFO_NULL, WORLD, &memory, &window);
    memory[0] = memory[1] = 0;
    MPI_File file;
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(WORLD, "combed", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_Datatype comb;
    MPI_Type_create_resized(MPI_LONG, 0, size * sizeof(long), &comb);
    MPI_Type_commit(&comb);
    for (int stop = 0; !stop; pause_for(0.02)) {
        count_in(window, ++round);
        write_and_read(file, comb, round);
        if (rank == 0) printf("round %ld\n", round), fflush(stdout);
        stop = rank == 0 && access("stop", F_OK) == 0;
        MPI_Bcast(&stop, 1, MPI_INT, 0, WORLD);
    }
    MPI_File_close(&file);
    MPI_Win_free(&window);
    MPI_Finalize();
    return 0;
}
