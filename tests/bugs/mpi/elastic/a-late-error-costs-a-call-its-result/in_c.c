#include "case.h"
#include <assert.h>
#define WORLD MPI_COMM_WORLD
static int raised;
static void tolerate(int code) {
    MPI_Error_class(code, &code);
    assert(code == 0 || code == 111);
    if (code) raised++, puts("raised");
}
int main(int argc, char **argv) {
    int notes = atoi(argv[1]);
    begin();
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    for (int i = 0; rank == 0 && i < notes; i++) MPI_Send(&i, 1, MPI_INT, 2, 9, WORLD);
    if (rank == 0) puts("ready");
    while (size == 3) usleep(1000), tolerate(MPI_Barrier(WORLD)), MPI_Comm_size(WORLD, &size);
    while (rank == 0 && notes && !raised) usleep(1000), tolerate(MPI_Send(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, WORLD));
    for (int way = 0; way < 15; way++) {
        int got = -1, flag = 0, index = 0, other = !rank;
        MPI_Request send, request;
        MPI_Message message;
        MPI_Status status;
        if (way < 12) assert(!MPI_Isend(&way, 1, MPI_INT, other, 0, WORLD, &send));
        if (way < 8) assert(!MPI_Irecv(&got, 1, MPI_INT, other, 0, WORLD, &request));
        if (way == 0) assert(!MPI_Wait(&request, &status));
        if (way == 1) assert(!MPI_Waitany(1, &request, &index, &status));
        if (way == 2) assert(!MPI_Waitsome(1, &request, &flag, &index, &status));
        if (way == 3) assert(!MPI_Waitall(1, &request, &status));
        while (way == 4 && !flag) assert(!MPI_Test(&request, &flag, &status));
        while (way == 5 && !flag) assert(!MPI_Testany(1, &request, &index, &flag, &status));
        while (way == 6 && !flag) assert(!MPI_Testsome(1, &request, &flag, &index, &status));
        while (way == 7 && !flag) assert(!MPI_Testall(1, &request, &flag, &status));
        while (way == 8 && !flag) assert(!MPI_Iprobe(other, 0, WORLD, &flag, &status));
        if (way == 9) assert(!MPI_Probe(other, 0, WORLD, &status));
        if (way == 8 || way == 9) assert(!MPI_Recv(&got, 1, MPI_INT, other, 0, WORLD, &status));
        while (way == 10 && !flag) assert(!MPI_Improbe(other, 0, WORLD, &flag, &message, &status));
        if (way == 11) assert(!MPI_Mprobe(other, 0, WORLD, &message, &status));
        if (way == 10 || way == 11) assert(!MPI_Mrecv(&got, 1, MPI_INT, &message, &status));
        if (way < 12) tolerate(MPI_Wait(&send, &status));
        if (way == 12) assert(!MPI_Sendrecv(&way, 1, MPI_INT, other, 0, &got, 1, MPI_INT, other, 0, WORLD, &status));
        if (way == 13) assert(!MPI_Allreduce(&way, &got, 1, MPI_INT, MPI_MAX, WORLD));
        if (way == 14) assert(!MPI_Scan(&way, &got, 1, MPI_INT, MPI_MAX, WORLD));
        assert(got == way && index == 0);
    }
    MPI_Finalize();
}
