/* Once the file `go` exists, rank 0 sends the number 1 to rank 1 and says how that ended. Once `stop`
 * exists it sends 2. Rank 1 prints what it gets. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static void await(const char *file) {
    while (access(file, F_OK)) usleep(10000);
}

static int send(int number) {
    char text[MPI_MAX_ERROR_STRING] = "completed";
    int length;
    printf("sending %d\n", number);
    int code = MPI_Send(&number, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
    if (code != MPI_SUCCESS) MPI_Error_string(code, text, &length);
    printf("send %d: %s\n", number, text);
    return code == MPI_SUCCESS;
}

int main(int count, char **words) {
    int rank;
    setvbuf(stdout, NULL, _IOLBF, 0);
    MPI_Init(&count, &words);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        puts("ready");
        await("go");
        send(1);
        await("stop");
        for (int number = 2; !send(number); number++) continue;
    }
    for (int number = 0; rank == 1 && number < 2;) {
        if (MPI_Recv(&number, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)) return 1;
        printf("received %d\n", number);
    }
    return MPI_Finalize();
}
