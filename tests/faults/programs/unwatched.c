/* For --send-timeout. Once the file `go` exists, and the link is cut, rank 0 sends in the ways that
 * cannot report a failure, and lets one send time out before it frees it. Once `healed` exists they must arrive. */
#include "promises.h"

enum { LONG = 50000, UNWATCHED = 4 };

int main(int count, char **words) {
    static int data[LONG], room[4 * LONG];
    int rank = begin(&count, &words), flag = 0, size;
    MPI_Request request;
    void *attached;
    if (rank == 0) {
        MPI_Buffer_attach(room, sizeof room);
        puts("ready");
        await("go");
        for (int tag = 0; tag < UNWATCHED; tag += 2) {
            CHECK(MPI_Ibsend(data, tag ? LONG : 1, MPI_INT, 1, tag, WORLD, &request) == MPI_SUCCESS);
            CHECK(MPI_Test(&request, &flag, MPI_STATUS_IGNORE) == MPI_SUCCESS && !flag);
            CHECK(MPI_Request_free(&request) == MPI_SUCCESS);
            CHECK(MPI_Isend(data, tag ? LONG : 1, MPI_INT, 1, tag + 1, WORLD, &request) == MPI_SUCCESS);
            CHECK(MPI_Request_free(&request) == MPI_SUCCESS);
        }
        MPI_Isend(data, 1, MPI_INT, 1, 99, WORLD, &request);
        while (!flag && MPI_Request_get_status(request, &flag, MPI_STATUS_IGNORE) == MPI_SUCCESS) usleep(5000);
        CHECK(class_of(MPI_Request_free(&request)) == CAUSEWAY_ERR_TIMED_OUT && request == MPI_REQUEST_NULL);
        puts("timed out");
        await("healed");
        CHECK(MPI_Buffer_detach(&attached, &size) == MPI_SUCCESS);
    }
    for (int tag = 0; rank == 1 && tag < UNWATCHED; tag++)
        CHECK(MPI_Recv(data, LONG, MPI_INT, 0, tag, WORLD, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    CHECK(MPI_Barrier(WORLD) == MPI_SUCCESS);
    return MPI_Finalize();
}
