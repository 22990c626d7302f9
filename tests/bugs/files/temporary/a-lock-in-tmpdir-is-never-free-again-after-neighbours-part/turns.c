/* The ranks take turns under a lock directory in $TMPDIR, once `go` exists. Rank 0 compares the times for which each held it. */
#include "case.h"
#include <sys/stat.h>
#include <time.h>

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

int main(int count, char **arguments) {
    char lock[4096];
    begin();
    snprintf(lock, sizeof lock, "%s/lock", getenv("TMPDIR"));
    if (rank == 0) puts("started");
    while (rank == 0 && access("go", F_OK)) usleep(20000);
    for (int step = 0; step < atoi(arguments[1]); step++) {
        double held[2], all[size][2];
        MPI_Barrier(MPI_COMM_WORLD);
        for (double began = now(); mkdir(lock, 0700); usleep(3000))
            if (now() > began + 20) puts("never free"), MPI_Abort(MPI_COMM_WORLD, 3);
        held[0] = now();
        usleep(20000);
        held[1] = now();
        if (rmdir(lock)) perror("rmdir");
        MPI_Gather(held, 2, MPI_DOUBLE, all, 2, MPI_DOUBLE, 0, MPI_COMM_WORLD);
        for (int one = 0; rank == 0 && one < size; one++)
            for (int other = 0; other < one; other++)
                if (all[one][0] < all[other][1] && all[other][0] < all[one][1])
                    printf("both %d and %d held it in step %d\n", other, one, step);
        if (rank == 0) puts("step");
    }
    MPI_Finalize();
}
