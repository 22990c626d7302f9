/* Every other rank posts COUNT messages of BYTES for rank 0, which sleeps until all are posted.
 * It then receives each sender's last message first, and says how much memory it has ever held.
 *
 *   flood COUNT BYTES */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

enum { TAG_EARLY, TAG_LAST };

static void expect(int source, int tag, int number, unsigned char *buffer, int bytes) {
    MPI_Recv(buffer, bytes, MPI_BYTE, source, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int at = 0; at < bytes; at++)
        if (buffer[at] != (unsigned char)(source + number + at)) MPI_Abort(MPI_COMM_WORLD, 99);
}

int main(int count, char **words) {
    int rank, size, messages = atoi(words[1]), bytes = atoi(words[2]);
    MPI_Comm senders;
    setvbuf(stdout, NULL, _IOLBF, 0);
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm_split(MPI_COMM_WORLD, rank > 0, rank, &senders);
    /* Each message is a window on the same bytes, so that a sender needs little memory of its own. */
    unsigned char *buffer = malloc(bytes + 256);
    if (rank == 0) {
        while (access("wake", F_OK)) usleep(10000);
        for (int source = size - 1; source > 0; source--) expect(source, TAG_LAST, messages - 1, buffer, bytes);
        for (int number = 0; number < messages - 1; number++)
            for (int source = 1; source < size; source++) expect(source, TAG_EARLY, number, buffer, bytes);
        struct rusage usage;
        getrusage(RUSAGE_SELF, &usage);
        printf("all received, peak MB %ld\n", usage.ru_maxrss / 1000);
    } else {
        MPI_Request *requests = malloc(messages * sizeof *requests);
        for (int at = 0; at < bytes + 256; at++) buffer[at] = rank + at;
        for (int number = 0; number < messages; number++)
            MPI_Isend(buffer + number % 256, bytes, MPI_BYTE, 0, number == messages - 1 ? TAG_LAST : TAG_EARLY,
                      MPI_COMM_WORLD, &requests[number]);
        MPI_Barrier(senders);
        if (rank == 1) puts("all posted");
        for (int number = 0; number < messages; number++) MPI_Wait(&requests[number], MPI_STATUS_IGNORE);
    }
    return MPI_Finalize();
}
