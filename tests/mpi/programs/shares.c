/* Steps with no messages. Rank 2 dies in the one that the first argument names, with its share undone. The others stay in
 * that step until the file `go` exists. Any error ends the job: by default, by its code (`return`), or by a handler (`own`). */
#include "check.h"

static void give_up(MPI_Comm *comm, int *code, ...) {
    printf("the handler got class %d\n", class_of(*code));
    MPI_Abort(*comm, 7);
}

int main(int count, char **words) {
    start(&count, &words);
    MPI_Errhandler own;
    MPI_Comm_create_errhandler(give_up, &own);
    if (count > 2) MPI_Comm_set_errhandler(WORLD, strcmp(words[2], "own") ? MPI_ERRORS_RETURN : own);
    for (int step = 1; step <= 10; step++) {
        int code = MPI_Barrier(WORLD);
        if (code) {
            printf("the barrier gave class %d, and left %d ranks\n", class_of(code), size_of(WORLD));
            MPI_Abort(WORLD, 7);
        }
        if (step != atoi(words[1])) continue;
        if (rank_in(WORLD) == 2) raise(SIGKILL);
        while (!exists("go")) usleep(10000);
    }
    return MPI_Finalize();
}
