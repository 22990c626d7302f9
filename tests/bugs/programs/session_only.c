/* Prints the file `input`, in a `session` or in the `world`. Then it runs the command that follows, if any. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int has_world = !strcmp(argv[1], "world");
    char word[16] = "";
    MPI_Session session;
    has_world ? MPI_Init(&argc, &argv) : MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
    fscanf(fopen("input", "r"), "%15s", word);
    printf("input %s\n", word), fflush(stdout);
    has_world ? MPI_Finalize() : MPI_Session_finalize(&session);
    return argc > 2 && execvp(argv[2], argv + 2);
}
