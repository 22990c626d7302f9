/* A shared window on the world: each rank stores into the next one's segment. */
#include "../../../examples/common.h"

int main(int count, char **words) {
    int rank, size, unit, *own, *next, class;
    MPI_Aint bytes;
    MPI_Win window;
    MPI_Init(&count, &words);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Error_class(MPI_Win_allocate_shared(sizeof *own, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &own, &window), &class);
    CHECK(class == MPI_SUCCESS || class == MPI_ERR_RMA_SHARED, "error class %d", class);
    if (class == MPI_SUCCESS) {
        MPI_Win_shared_query(window, (rank + 1) % size, &bytes, &unit, &next);
        *next = 100 + rank;
        MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
        CHECK(*own == 100 + (rank + size - 1) % size, "rank %d holds %d", rank, *own);
        MPI_Win_free(&window);
    }
    if (rank == 0) puts(class == MPI_SUCCESS ? "shared" : "refused");
    MPI_Finalize();
    return 0;
}
