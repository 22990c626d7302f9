#include "case.h"

int main(int argc, char **argv) {
    char *words[] = {"true", NULL};
    for (int turn = 0; turn < 2; turn++) {
        MPI_Session session;
        MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
        MPI_Session_finalize(&session);
        if (!strcmp(argv[1], "list")) execlp("true", "true", NULL);
        execvp(turn ? "true" : "./missing", words);
    }
    return 2;
}
