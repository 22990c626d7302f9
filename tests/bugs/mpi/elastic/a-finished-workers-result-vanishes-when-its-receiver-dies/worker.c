/* The parents spawn a worker, which sends rank 1 its result and finalises. Rank 1 never receives it, and kills itself
 * once the file `die` exists. The worker finalises once `finish` does, and rank 0 once `stop` does. */
#include "case.h"

static void say(MPI_Comm *comm, int *code, ...) {
    char text[MPI_MAX_ERROR_STRING];
    int length;
    MPI_Error_string(*code, text, &length);
    printf("handler: %s\n", text);
}

static void await(const char *name) {
    while (access(name, F_OK)) usleep(10000);
}

int main(int argc, char **argv) {
    MPI_Errhandler handler;
    MPI_Comm other;
    double result = 42;
    begin();
    MPI_Comm_create_errhandler(say, &handler);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
    MPI_Comm_get_parent(&other);
    if (other != MPI_COMM_NULL) {
        MPI_Comm_set_errhandler(other, handler);
        if (MPI_Send(&result, 1, MPI_DOUBLE, 1, 7, other) == MPI_SUCCESS) puts("sent");
        await("finish");
    } else {
        MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &other, MPI_ERRCODES_IGNORE);
        await(rank == 1 ? "die" : "stop");
        if (rank == 1) raise(SIGKILL);
    }
    return MPI_Finalize();
}
