/* Rank 0 keeps its link full of numbered messages for rank 1. In each round it writes a file, and then begins a reduction.
 * That must end before the earlier messages have come, and after the write. Each message must still come once, in order. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { OPEN = 4096, WORDS = 25, ROUNDS = 6 };
enum { DATA, END }; /* tags */

static long messages[OPEN][WORDS], posted, ended, received;
static MPI_Request ring[OPEN];

static void require(int holds, const char *otherwise) {
    if (!holds) fprintf(stderr, "%s\n", otherwise), MPI_Abort(MPI_COMM_WORLD, 1);
}

static void fill_link(void) {
    for (int done; ended < posted && (MPI_Test(ring + ended % OPEN, &done, MPI_STATUS_IGNORE), done);) ended++;
    for (; posted < ended + OPEN; posted++) {
        messages[posted % OPEN][0] = posted;
        MPI_Isend(messages[posted % OPEN], WORDS, MPI_LONG, 1, DATA, MPI_COMM_WORLD, ring + posted % OPEN);
    }
    usleep(2000);
}

/* Returns whether that was the last. */
static int receive(void) {
    MPI_Status status;
    MPI_Recv(messages[0], WORDS, MPI_LONG, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    require(messages[0][0] == received++, "a message is lost, repeated or out of order");
    return status.MPI_TAG == END;
}

static void take_what_has_come(void) {
    for (int found; MPI_Iprobe(0, DATA, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE), found;) receive();
    usleep(2000);
}

int main(void) {
    int rank, overtaking = 0;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int file = rank ? -1 : open("progress", O_CREAT | O_WRONLY, 0644);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank) file = open("progress", O_RDONLY);
    for (int round = 0; round < ROUNDS; round++) {
        long earlier = 0, written = 0;
        MPI_Request request;
        if (!rank) {
            for (long before = ended; ended < before + OPEN / 4;) fill_link();
            require(pwrite(file, &posted, sizeof posted, round * sizeof posted) == sizeof posted, "the write failed");
            earlier = posted;
        }
        MPI_Iallreduce(MPI_IN_PLACE, &earlier, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD, &request);
        for (int done; MPI_Test(&request, &done, MPI_STATUS_IGNORE), !done;) rank ? take_what_has_come() : fill_link();
        if (!rank) continue;
        ssize_t bytes = pread(file, &written, sizeof written, round * sizeof written);
        require(bytes == sizeof written && written == earlier, "the reduction has overtaken a write");
        take_what_has_come();
        printf("round %d passed %ld messages\n", round, earlier - received);
        overtaking += received < earlier;
    }
    if (rank) {
        while (!receive()) {}
        /* A rank that is kept off its core may find all messages there. */
        require(overtaking >= ROUNDS / 2, "the reductions waited behind the messages");
        puts("overtaking: ok");
    } else {
        for (int slot = 0; slot < OPEN; slot++) MPI_Wait(ring + slot, MPI_STATUS_IGNORE);
        MPI_Send(&posted, 1, MPI_LONG, 1, END, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
