/* All ranks flood rank 0 while it sleeps. It then receives each sender's last message first.
 * Usage: flood MESSAGES. Rank 0 wakes when the file "wake" exists. */
#include "common.h"

enum { BYTES = 8192 };

int main(int argc, char **argv) {
    static unsigned char bytes[BYTES];
    start(MPI_THREAD_SINGLE);
    CHECK(argc == 2);
    int messages = atoi(argv[1]);
    if (rank == 0) {
        await_file("wake");
        for (int turn = 0; turn < messages; turn++) {
            int tag = (turn + messages - 1) % messages;
            for (int from = size - 1; from > 0; from--) {
                MPI_Recv(bytes, BYTES, MPI_BYTE, from, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
                CHECK(is_filled(bytes, BYTES, from));
            }
        }
        printf("peak-kib %ld\n", status_field("VmHWM"));
    } else {
        MPI_Request *requests = calloc(messages, sizeof *requests);
        fill(bytes, BYTES, rank);
        for (int tag = 0; tag < messages; tag++)
            MPI_Isend(bytes, BYTES, MPI_BYTE, 0, tag, MPI_COMM_WORLD, &requests[tag]);
        MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
        printf("flooded\n");
        for (int tag = 1; tag < messages; tag++) MPI_Wait(&requests[tag], MPI_STATUS_IGNORE);
    }
    MPI_Finalize();
}
