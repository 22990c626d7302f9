/* At SIGTERM it aborts in its handler, or sets a flag and then exits with 3. */
#include "case.h"

static volatile sig_atomic_t is_told;

static void abort_job(int signal) { MPI_Abort(MPI_COMM_WORLD, 3); }
static void set_flag(int signal) { is_told = 1; }

int main(int argc, char **argv) {
    signal(SIGTERM, strcmp(argv[1], "abort") ? set_flag : abort_job);
    begin();
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN); /* An elastic job needs it to outlive a rank. */
    printf("rank %d runs\n", rank);
    while (access("finish", F_OK) && !is_told) usleep(20000);
    if (is_told) exit(3);
    MPI_Barrier(MPI_COMM_WORLD); /* It tells of a death. */
    MPI_Finalize();
}
