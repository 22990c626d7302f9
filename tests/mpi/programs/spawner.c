/* Each step computes and spawns, meets, and spawns again from another root. Setting up takes longer than a step.
 * With an argument, the world changes in causeway_adopt. */
#include "../../../examples/common.h"
#include "../../../include/causeway.h"

#define WORLD MPI_COMM_WORLD

static void spawn(char *program, int root) {
    MPI_Comm child;
    CHECK(!MPI_Comm_spawn(program, MPI_ARGV_NULL, 1, MPI_INFO_NULL, root, WORLD, &child, MPI_ERRCODES_IGNORE),
          "a spawn failed");
    MPI_Comm_disconnect(&child);
}

int main(int count, char **words) {
    MPI_Comm parent;
    MPI_Init(&count, &words);
    MPI_Comm_get_parent(&parent);
    if (parent != MPI_COMM_NULL) return MPI_Comm_disconnect(&parent), MPI_Finalize();
    pause_for(1);
    for (int stop = 0, rank, size, last = 0, pending, adopted; !stop;) {
        if (count == 1) MPI_Barrier(WORLD);
        else if (causeway_pending(&pending, &size, NULL), pending) causeway_adopt(&adopted);
        MPI_Comm_rank(WORLD, &rank);
        MPI_Comm_size(WORLD, &size);
        if (rank == 0 && size != last) printf("ranks %d\n", last = size), fflush(stdout);
        pause_for(0.1);
        spawn(words[0], 0);
        MPI_Barrier(WORLD);
        spawn(words[0], size - 1);
        int sums[2] = {1, rank == 0 && !access(count == 1 ? "stop-plain" : "stop-header", F_OK)};
        MPI_Allreduce(MPI_IN_PLACE, sums, 2, MPI_INT, MPI_SUM, WORLD);
        CHECK(sums[0] == size, "%d of %d ranks ended the step", sums[0], size);
        stop = sums[1];
    }
    MPI_Finalize();
    return 0;
}
