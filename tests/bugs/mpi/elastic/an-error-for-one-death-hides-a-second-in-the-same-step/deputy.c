/* In each step each rank does its share. Those from the first argument's on then report to rank 0, which does a share itself
 * if it gets an error for it: from MPI_Recv, or with `waitall` from MPI_Waitall. Any other error aborts.
 * In step 2 the ranks from the second argument's on die first, and the others wait for the file `go`.
 * With `group` they report by a barrier with it alone, with `window` by such a fence, and with `file` by such a write.
 * Each step also removes a file that is not there, whose error says nothing of any rank. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void gather(int step, int first, int is_at_once) {
    MPI_Request requests[4];
    MPI_Status statuses[4] = {0};
    for (int from = first; from < 4; from++)
        if (is_at_once) MPI_Irecv(NULL, 0, MPI_INT, from, 0, MPI_COMM_WORLD, requests + from);
        else statuses[from].MPI_ERROR = MPI_Recv(NULL, 0, MPI_INT, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (is_at_once) MPI_Waitall(4 - first, requests + first, statuses + first);
    for (int from = first; from < 4; from++)
        if (statuses[from].MPI_ERROR) printf("share %d.%d\n", step, from);
}

static int meet(const char *manner, MPI_Comm group, MPI_Win window, MPI_File file) {
    if (!strcmp(manner, "window")) return MPI_Win_fence(0, window);
    if (!strcmp(manner, "file")) return MPI_File_write_all(file, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE);
    return MPI_Barrier(group);
}

int main(int count, char **words) {
    int rank, size, first = atoi(words[1]);
    const char *manner = count > 3 ? words[3] : "";
    MPI_Comm group;
    MPI_Win window;
    MPI_File file;
    MPI_Init(&count, &words);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_split(MPI_COMM_WORLD, rank == 0 || rank >= first, 0, &group);
    if (!strcmp(manner, "window")) {
        MPI_Win_create(NULL, 0, 1, MPI_INFO_NULL, group, &window);
        MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
    }
    if (!strcmp(manner, "file")) MPI_File_open(group, "reports", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    for (int step = 1; step <= 3; step++) {
        if (MPI_Barrier(MPI_COMM_WORLD)) MPI_Abort(MPI_COMM_WORLD, 7);
        MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (step == 2 && rank >= atoi(words[2])) {
            while (access("die", F_OK)) usleep(10000);
            raise(SIGKILL);
        }
        if (step == 2) puts("waiting"), fflush(stdout);
        while (step == 2 && access("go", F_OK)) usleep(10000);
        MPI_File_delete("absent", MPI_INFO_NULL);
        for (int share = rank; share < 4; share += size) printf("share %d.%d\n", step, share);
        fflush(stdout);
        if (size < 4) continue;
        if (*manner && strcmp(manner, "waitall")) {
            if ((rank == 0 || rank >= first) && meet(manner, group, window, file))
                for (int from = first; from < 4; from++) printf("share %d.%d\n", step, from);
        } else if (rank >= first) MPI_Ssend(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
        else if (rank == 0) gather(step, first, !strcmp(manner, "waitall"));
    }
    return MPI_Finalize();
}
