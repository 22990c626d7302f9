/* No case comes to a good end. */
#include <sys/mman.h>

#include "cases.h"

static void abort_the_job(int signal) { MPI_Abort(WORLD, 42); }

/* Under `--elastic`, a rank that merely died would leave the others here. */
static void wait_for_the_end(void) {
    for (;;) pause();
}

/* The fault comes while the library copies the message, under its lock. */
static void abort_from_a_signal_handler(void) {
    signal(SIGSEGV, abort_the_job);
    if (rank == 0) MPI_Send(mmap(NULL, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 8, MPI_INT, 0, 0, WORLD);
    wait_for_the_end();
}

static void abort_in_operation(void *left, void *right, int *count, MPI_Datatype *type) { MPI_Abort(WORLD, 42); }

static void abort_from_an_operation(void) {
    MPI_Op op;
    MPI_Op_create(abort_in_operation, 0, &op);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Reduce(&rank, &size, 1, MPI_INT, op, 0, WORLD);
    wait_for_the_end();
}

static void the_world_keeps_its_own_handler(void) {
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    MPI_Send(&rank, 1, MPI_INT, 17, 0, WORLD);
}

static void wait_for_a_message(void) { MPI_Recv(NULL, 0, MPI_INT, 0, 999, WORLD, MPI_STATUS_IGNORE); }

int main(int count, char **words) {
    const Case cases[] = {
        CASE(abort_from_a_signal_handler), CASE(abort_from_an_operation), CASE(the_world_keeps_its_own_handler),
        CASE(wait_for_a_message), {0}};
    return run_cases(count, words, cases);
}
