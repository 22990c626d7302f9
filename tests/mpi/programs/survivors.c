/* An elastic loop that goes on when ranks die. With the file `eager`, joiners communicate too early. */
#include "check.h"

static int free_duplicate(MPI_Comm comm, int key, void *value, void *state) { return MPI_Comm_free(value); }

/* A library's private duplicate, cached on the world. */
static MPI_Comm duplicate(void) {
    static int key = MPI_KEYVAL_INVALID;
    static MPI_Comm own;
    int found;
    void *value;
    if (key == MPI_KEYVAL_INVALID) MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, free_duplicate, &key, NULL);
    MPI_Comm_get_attr(WORLD, key, &value, &found);
    if (found) return own;
    if (MPI_Comm_dup(WORLD, &own) != MPI_SUCCESS) return WORLD;
    MPI_Comm_set_attr(WORLD, key, &own);
    return own;
}

int main(int count, char **words) {
    start(&count, &words);
    int done = 0, before = 0, got;
    if (exists("eager")) sum_over(WORLD, 1);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    while (!done) {
        CHECK(own_code(MPI_Barrier(WORLD)) == MPI_SUCCESS);
        int rank = rank_in(WORLD), size = size_of(WORLD), totals[2] = {1, exists("stop")};
        int ring = MPI_Sendrecv(&rank, 1, MPI_INT, (rank + 1) % size, 0, &got, 1, MPI_INT, (rank + size - 1) % size, 0, WORLD,
                                MPI_STATUS_IGNORE);
        CHECK(own_code(ring) ? class_of(ring) == MPIX_ERR_PROC_FAILED : got == (rank + size - 1) % size);
        int code = own_code(MPI_Allreduce(MPI_IN_PLACE, totals, 2, MPI_INT, MPI_SUM, duplicate()));
        CHECK(code ? class_of(code) == MPIX_ERR_PROC_FAILED : totals[0] == size);
        done = !code && totals[1];
        if (rank == 0 && size != before) printf("ranks %d\n", size);
        before = size;

        char file[32];
        snprintf(file, sizeof file, "kill-%d-of-%d", rank, size);
        if (exists(file)) unlink(file), raise(SIGKILL);
    }
    if (rank_in(WORLD) == 0) puts("survivors: ok");
    claim_late_errors();
    return MPI_Finalize();
}
