/* Waits for the file GO, and then spawns as many children as it has ranks. Each parent and its child take turns to
 * swamp the other with small messages and a long one. Resumed after an upgrade, only the children have the new library.
 *
 *   generations GO */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { MESSAGES = 100000, SLOWLY_TAKEN = 6000, WORDS = 16, LONG_WORDS = 1 << 18 };
static long words[LONG_WORDS];

static int length_of(int message) { return message % 20000 == 19999 ? LONG_WORDS : WORDS; }

static void swamp(MPI_Comm others, int peer) {
    for (int message = 0; message < MESSAGES; message++) {
        for (int at = 0; at < length_of(message); at++) words[at] = 31L * message + at;
        MPI_Send(words, length_of(message), MPI_LONG, peer, 0, others);
    }
}

/* The slow start makes a new library pace its sender, which an old one does not understand. */
static void take(MPI_Comm others, int peer) {
    for (int message = 0; message < MESSAGES; message++) {
        if (message < SLOWLY_TAKEN) usleep(200);
        MPI_Recv(words, LONG_WORDS, MPI_LONG, peer, 0, others, MPI_STATUS_IGNORE);
        for (int at = 0; at < length_of(message); at++)
            if (words[at] != 31L * message + at) MPI_Abort(MPI_COMM_WORLD, 99);
    }
}

int main(int count, char **arguments) {
    int rank, size, goes = 0, one = 1, finished;
    MPI_Comm others;
    setvbuf(stdout, NULL, _IOLBF, 0);
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm_get_parent(&others);
    int is_parent = others == MPI_COMM_NULL;
    for (int step = 0; is_parent && !goes; step++) {
        if (rank == 0) printf("step %d\n", step), usleep(10000), goes = !access(arguments[1], F_OK);
        MPI_Bcast(&goes, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (is_parent) MPI_Comm_spawn(arguments[0], MPI_ARGV_NULL, size, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &others, MPI_ERRCODES_IGNORE);
    int peer = size - 1 - rank;
    (is_parent ? swamp : take)(others, peer);
    (is_parent ? take : swamp)(others, peer);
    MPI_Allreduce(&one, &finished, 1, MPI_INT, MPI_SUM, others);
    if (is_parent && rank == 0) printf("%d children have finished\n", finished);
    MPI_Comm_disconnect(&others);
    return MPI_Finalize();
}
