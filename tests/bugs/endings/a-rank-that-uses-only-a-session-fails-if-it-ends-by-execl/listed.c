#include "case.h"

int main(int argc, char **argv) {
    char *words[] = {"true", NULL};
    for (int turn = 0; turn < 2; turn++) {
        MPI_Session session;
        MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
        MPI_Session_finalize(&session);
        if (!strcmp(argv[1], "list")) execlp("true", "true", NULL);
        if (!strcmp(argv[1], "long")) {
            if (execl("./missing", "1", "2", "3", "4", "5", "6", NULL) != -1) return 3;
            execle("/bin/sh", "sh", "-c", "test $0$1$2$3$LAST = abcde", "a", "b", "c", "d", NULL, (char *[]){"LAST=e", NULL});
            return 4;
        }
        execvp(turn ? "true" : "./missing", words);
    }
    return 2;
}
