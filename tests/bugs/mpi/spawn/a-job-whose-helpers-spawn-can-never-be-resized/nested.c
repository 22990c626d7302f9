/* Each step runs a helper for half a second. With `nested` the helper spawns one of its own. With `marker` the
 * parent waits for a file that the helper makes after MPI_Finalize, and with `early` just before. */
#include "case.h"

static void helper(char *program, char *how) {
    MPI_Comm child;
    char *arguments[] = {how, NULL};
    MPI_Comm_spawn(program, arguments, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &child, MPI_ERRCODES_IGNORE);
    MPI_Comm_disconnect(&child);
}

int main(int argc, char **argv) {
    MPI_Comm parent;
    int is_marked = !strcmp(argv[1], "marker"), is_early = !strcmp(argv[1], "early");
    begin();
    MPI_Comm_get_parent(&parent);
    if (parent != MPI_COMM_NULL) {
        if (is_marked || is_early) MPI_Comm_disconnect(&parent);
        if (strcmp(argv[1], "leaf")) usleep(500000);
        if (!strcmp(argv[1], "nested")) helper(argv[0], "leaf");
        if (parent != MPI_COMM_NULL) MPI_Comm_disconnect(&parent);
        if (is_early) close(creat("done", 0666));
        MPI_Finalize();
        if (is_marked) close(creat("done", 0666));
        return 0;
    }
    for (;;) {
        double began = MPI_Wtime();
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        if (rank != 0) continue;
        helper(argv[0], argv[1]);
        while ((is_marked || is_early) && unlink("done")) usleep(10000);
        printf("step %.0f s\n", MPI_Wtime() - began);
    }
}
