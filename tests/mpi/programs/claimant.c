/* Rank 1 sends the last rank a message that is never received. It collects what comes back only once `claim` exists. With an
 * argument the world changes at `causeway_adopt`, and not at a barrier. */
#include "check.h"

int main(int count, char **words) {
    start(&count, &words);
    int flag, tag, bytes, payload = 42, size, ranks[4];
    MPI_Comm comm;
    CHECK(!causeway_returned(&flag, &comm, &tag, &bytes, &payload, sizeof payload) && !flag);
    if (rank_in(WORLD) == 1) MPI_Send(&payload, 1, MPI_INT, size_of(WORLD) - 1, 7, WORLD), puts("sent");
    do {
        if (count == 1) MPI_Barrier(WORLD);
        else if (causeway_pending(&flag, &size, ranks), flag) causeway_adopt(&flag);
        payload = 0;
        if (exists("claim") && !causeway_returned(&flag, &comm, &tag, &bytes, &payload, sizeof payload) && flag)
            printf("%d came back\n", payload);
        usleep(10000);
    } while (!sum_over(WORLD, exists("stop")));
    return MPI_Finalize();
}
