/* Hands its state over at each join and leave: a grid, cut into bands of rows, is cut anew for each new
 * world. Run it with `causeway run --elastic`. At the end rank 0 repeats all steps alone, and compares. */
#include "causeway.h"
#include "common.h"

enum { ROWS = 240, COLUMNS = 32 };
typedef uint64_t Row[COLUMNS];

/* The rows from `first` up to `end`, with a halo row before and after. */
typedef struct {
    int first, end;
    Row *rows;
} Band;

/* The share of one of `owners`. A rank that is none of them has an empty band. */
static Band share(int owner, int owners) {
    if (owner < 0 || owner >= owners) return (Band){0};
    return (Band){owner * ROWS / owners, (owner + 1) * ROWS / owners, NULL};
}

static Band with_memory(Band band) {
    band.rows = allocate(band.end - band.first + 2, sizeof(Row));
    return band;
}

static Band starting(Band band) {
    band = with_memory(band);
    for (int row = band.first; row < band.end; row++)
        for (int column = 0; column < COLUMNS; column++) band.rows[row - band.first + 1][column] = row * COLUMNS + column;
    return band;
}

static void advance(Band *band, MPI_Comm comm) {
    int rank, size, count = band->end - band->first;
    MPI_Comm_rank(comm, &rank);
    MPI_Comm_size(comm, &size);
    int up = (rank + size - 1) % size, down = (rank + 1) % size;
    Row *old = band->rows, *next = with_memory(*band).rows;
    MPI_Sendrecv(old[1], COLUMNS, MPI_UINT64_T, up, 0, old[count + 1], COLUMNS, MPI_UINT64_T, down, 0, comm, MPI_STATUS_IGNORE);
    MPI_Sendrecv(old[count], COLUMNS, MPI_UINT64_T, down, 1, old[0], COLUMNS, MPI_UINT64_T, up, 1, comm, MPI_STATUS_IGNORE);
    for (int row = 1; row <= count; row++)
        for (int column = 0; column < COLUMNS; column++)
            next[row][column] = mix(old[row - 1][column] + 3 * old[row + 1][column] + old[row][(column + 1) % COLUMNS]);
    free(old);
    band->rows = next;
}

/* Where the rows that `mine` has in common with `theirs` lie in `mine`, counted in words. */
static void overlap(Band mine, Band theirs, int *count, int *offset) {
    int first = mine.first > theirs.first ? mine.first : theirs.first, end = mine.end < theirs.end ? mine.end : theirs.end;
    *count = end > first ? (end - first) * COLUMNS : 0;
    *offset = *count ? (first - mine.first + 1) * COLUMNS : 0;
}

/* Copies the grid from the world's first `holders` ranks to `owners` ranks. `owner_of` gives each
 * rank's number among those, or is NULL if that is its rank. */
static Band recut(Band old, int holders, const int *owner_of, int owners) {
    int rank, size;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    Band band = with_memory(share(owner_of ? owner_of[rank] : rank, owners));
    int(*plan)[size] = allocate(4, sizeof *plan);
    for (int other = 0; other < size; other++) {
        overlap(old, share(owner_of ? owner_of[other] : other, owners), &plan[0][other], &plan[1][other]);
        overlap(band, share(other, holders), &plan[2][other], &plan[3][other]);
    }
    MPI_Alltoallv(old.rows, plan[0], plan[1], MPI_UINT64_T, band.rows, plan[2], plan[3], MPI_UINT64_T, MPI_COMM_WORLD);
    free(plan);
    return band;
}

/* Follows a pending change. Rows go to the stayers before a leave, and to the joiners after a join. */
static void follow_change(Band *band, long *step) {
    int size, joiner, pending, new_size, adopted;
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    causeway_is_joiner(&joiner);
    int new_ranks[size];
    causeway_pending(&pending, &new_size, new_ranks);
    if (!pending || new_size > ROWS) return;

    Band next = {0};
    int leaving = !joiner && new_size < size;
    if (leaving) next = recut(*band, size, new_ranks, new_size);
    causeway_adopt(&adopted);
    if (adopted && !leaving) {
        long known[2] = {size, *step};
        MPI_Bcast(known, 2, MPI_LONG, 0, MPI_COMM_WORLD);
        *step = known[1];
        next = recut(*band, (int)known[0], NULL, new_size);
    }
    free(adopted ? band->rows : next.rows);
    if (adopted) *band = next;
}

int main(int count, char **words) {
    Ending ending = {0};
    MPI_Init(&count, &words);
    read_options(count, words, (Option[]){
        {"--steps", "N     end after step N (100, unless another end is given)", &ending.steps, NULL},
        ENDING_OPTIONS(ending),
        {0}});
    setvbuf(stdout, NULL, _IOLBF, 0);

    int rank, size, size_before = 0, joiner, last = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    CHECK(size <= ROWS, "there are more ranks than rows");
    causeway_is_joiner(&joiner);
    Band band = starting(share(joiner ? -1 : rank, size));
    long step = 0;
    for (double start = MPI_Wtime(); !last; step++) {
        follow_change(&band, &step);
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank == 0 && size != size_before) printf("step %ld ranks %d\n", step, size);
        size_before = size;
        advance(&band, MPI_COMM_WORLD);
        pause_for(0.002);
        last = rank == 0 && should_end(&ending, step + 1, MPI_Wtime() - start);
        MPI_Bcast(&last, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }

    Band whole = recut(band, size, NULL, 1);
    if (rank == 0) {
        Band alone = starting(share(0, 1));
        for (long again = 0; again < step; again++) advance(&alone, MPI_COMM_SELF);
        CHECK(!memcmp(whole.rows + 1, alone.rows + 1, ROWS * sizeof(Row)), "the grid differs from one rank's");
        printf("grid: ok steps %ld ranks %d\n", step, size);
    }
    MPI_Finalize();
    return 0;
}
