/* A Monte Carlo farm of 200 tasks. Each worker prints its task's hits, which depend only on the task.
   The manager waits for the files `go` and `last`. Worker 2 gets fewer tasks once `end` exists, as on a crowded node. */
#include "case.h"

static void await(const char *name) {
    fprintf(stderr, "awaits %s\n", name);
    while (access(name, F_OK)) usleep(10000);
}

int main(void) {
    enum { TASKS = 200 };
    MPI_Status from;
    begin();
    for (int task = 0; rank == 0 && task < TASKS + size - 1; task++) {
        if (task == 10) await("go");
        if (task == 150) await("last");
        int worker = task >= TASKS ? task - TASKS + 1 : task % (access("end", F_OK) ? 2 : 4) ? 1 : 2;
        MPI_Recv(NULL, 0, MPI_INT, worker, 0, MPI_COMM_WORLD, &from);
        MPI_Send(&task, 1, MPI_INT, worker, 0, MPI_COMM_WORLD);
    }
    for (int task; rank;) {
        MPI_Sendrecv(NULL, 0, MPI_INT, 0, 0, &task, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, &from);
        if (task >= TASKS) break;
        int hits = 0;
        srand48(task);
        for (int dart = 0; dart < 1000; dart++) {
            double x = drand48(), y = drand48();
            hits += x * x + y * y < 1;
        }
        int ends_replay = (task == 148 || task == 149) && !access("end", F_OK);
        printf("hits %d\n", hits);
        if (ends_replay) fprintf(stderr, "replayed by %d\n", rank);
    }
    return MPI_Finalize();
}
