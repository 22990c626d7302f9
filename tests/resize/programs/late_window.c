/* Groups its ranks by host name. For each line of input, each group adds its ranks up in a shared window. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static int sum_in_window(MPI_Comm group, int rank) {
    int size, unit, sum = 0, *own, *all;
    MPI_Aint bytes;
    MPI_Win window;
    MPI_Comm_size(group, &size);
    MPI_Win_allocate_shared(sizeof(int), sizeof(int), MPI_INFO_NULL, group, &own, &window);
    *own = rank + 1;
    MPI_Win_fence(0, window);
    MPI_Win_shared_query(window, 0, &bytes, &unit, &all);
    for (int at = 0; at < size; at++) sum += all[at];
    MPI_Win_free(&window);
    return sum;
}

int main(int argc, char **argv) {
    char host[256], line[16];
    int rank, colour = 0;
    MPI_Comm group;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    gethostname(host, sizeof host);
    for (char *letter = host; *letter; letter++) colour = (colour * 31 + *letter) % 100003;
    MPI_Comm_split(MPI_COMM_WORLD, colour, rank, &group);
    for (int round = 0, goes_on = 1;; round++) {
        if (rank == 0) {
            printf("round %d\n", round);
            fflush(stdout);
            goes_on = fgets(line, sizeof line, stdin) != NULL;
        }
        MPI_Bcast(&goes_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
        if (!goes_on) break;
        int sum = sum_in_window(group, rank);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) printf("sum %d\n", sum);
    }
    MPI_Finalize();
    return 0;
}
