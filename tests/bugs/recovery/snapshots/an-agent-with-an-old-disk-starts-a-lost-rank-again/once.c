/* Each process notes where it has begun. With "spawn" the rank then spawns a child, which never gets to
   MPI_Init. With no argument the ranks wait in a call for good. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **arguments) {
    const char *role = count > 1 ? arguments[1] : "";
    FILE *log = fopen("begun", "a");
    char host[256];
    gethostname(host, sizeof host), fprintf(log, "%s\n", host), fclose(log);
    while (!strcmp(role, "child")) pause();
    MPI_Init(0, 0);
    if (!strcmp(role, "spawn")) {
        MPI_Comm children;
        MPI_Comm_spawn(arguments[0], (char *[]){"child", 0}, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &children, MPI_ERRCODES_IGNORE);
    }
    MPI_Recv(0, 0, MPI_BYTE, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return MPI_Finalize();
}
