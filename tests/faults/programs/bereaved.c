/* Rank 0 sends rank 1 messages, of which it receives those with even tags. Rank 1 sends some too, and is
 * then killed, as a leaver or as it is. With the argument `leave`, both loop on a barrier meanwhile. */
#include "promises.h"

enum { MESSAGES = 400 };
static int unknown[MESSAGES], returned[MESSAGES], is_dead;

static void on_error(MPI_Comm *comm, int *code, ...) {
    char text[MPI_MAX_ERROR_STRING];
    int length, class = class_of(*code);
    (void)comm;
    MPI_Error_string(*code, text, &length);
    is_dead |= class == MPIX_ERR_PROC_FAILED;
    if (class == CAUSEWAY_ERR_UNKNOWN_EARLIER) unknown[atoi(strstr(text, "tag ") + 4)]++;
    if (class == CAUSEWAY_ERR_RETURNED_EARLIER) returned[atoi(strstr(text, "tag ") + 4)]++;
}

int main(int count, char **words) {
    int rank = begin(&count, &words), leaves = count > 1, unknowns = 0;
    MPI_Errhandler handler;
    MPI_Status status;
    MPI_Comm old;
    MPI_Comm_create_errhandler(on_error, &handler);
    MPI_Comm_set_errhandler(WORLD, handler);
    MPI_Comm_dup(WORLD, &old);
    for (int tag = 0; tag < MESSAGES; tag++) {
        if (rank == 0) CHECK(MPI_Send(&tag, 1, MPI_INT, 1, tag, WORLD) == MPI_SUCCESS);
        if (rank == 1 && tag % 2 == 0) MPI_Recv(&count, 1, MPI_INT, 0, tag, WORLD, &status);
    }
    for (int tag = 0; rank == 1 && tag < 3; tag++) MPI_Send(NULL, 0, MPI_INT, 0, tag, WORLD);
    MPI_Barrier(WORLD);
    puts("ready");
    while (leaves && (MPI_Barrier(WORLD), size_of(WORLD) == 2)) usleep(5000);
    while (rank == 1) pause();

    CHECK(MPI_Recv(NULL, 0, MPI_INT, 1, 99, old, &status) != MPI_SUCCESS);
    int has_ledger = !is_dead;
    CHECK(leaves || is_dead);
    if (!leaves) {
        CHECK(MPI_Recv(NULL, 0, MPI_INT, 1, 0, WORLD, &status) == MPI_SUCCESS && status.MPI_SOURCE == 1);
        CHECK(MPI_Probe(1, 1, WORLD, &status) == MPI_SUCCESS && status.MPI_SOURCE == 1);
        CHECK(MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 2, WORLD, &status) == MPI_SUCCESS && status.MPI_SOURCE == 1);
    }
    MPI_Barrier(WORLD);
    for (int tag = 0; tag < MESSAGES; tag++) {
        CHECK(tag % 2 ? unknown[tag] + returned[tag] == 1 : unknown[tag] <= 1 && !returned[tag]);
        unknowns += unknown[tag];
    }
    /* Receipts have come for all but the last few that were received. */
    CHECK(unknowns < MESSAGES / 2 + 64);
    /* A leaver that was killed too late has given back exactly what it never received. */
    if (has_ledger) {
        CHECK(unknowns == 0);
        puts("the ledger came");
    }
    puts("all are accounted for");
    return MPI_Finalize();
}
