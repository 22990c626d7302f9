/* For programs that hand their state over when ranks join or leave. See docs/how-to/elastic-programs.md.
 *
 * There is nothing to link: each call is looked up when it is first made. Under any other MPI no
 * change is ever pending, so one binary runs on both. Errors go to MPI's error handlers. */
#ifndef CAUSEWAY_H
#define CAUSEWAY_H

#include <dlfcn.h>
#include <mpi.h>
#include <stddef.h>

/* Error classes. MPI_ERR_PROC_ABORTED says that a rank has left, and MPIX_ERR_PROC_FAILED that it died. */
#define CAUSEWAY_ERR_RETURNED 110         /* This send's receiver left without receiving it. */
#define CAUSEWAY_ERR_RETURNED_EARLIER 111 /* So did an earlier send's. This call itself succeeded. */
#define CAUSEWAY_ERR_TIMED_OUT 112        /* --send-timeout passed. The message may or may not arrive. */
#define CAUSEWAY_ERR_UNKNOWN_EARLIER 113  /* An earlier send's receiver died. This call itself succeeded. */

/* Returns the library's answer, if it is Causeway's library. A null handle searches the whole process. */
#define CAUSEWAY_FORWARD_(name, types, arguments)                        \
    static int(*function) types;                                         \
    if (!function) *(void **)&function = dlsym(NULL, "MPIX_Causeway_" name); \
    if (function) return function arguments

/* Whether `causeway join` started this process, and it has not been admitted yet. */
static inline int causeway_is_joiner(int *flag) {
    CAUSEWAY_FORWARD_("is_joiner", (int *), (flag));
    *flag = 0;
    return MPI_SUCCESS;
}

/* Shows all ranks the same pending join or leave, if there is one. Collective over MPI_COMM_WORLD.
 *
 * `new_ranks`, unless it is NULL, has a place for each present rank, and gets that rank's number after
 * the change, or MPI_UNDEFINED if it leaves. A joiner gets the flag and the size alone, without waiting.
 * After a death it fails on all survivors, unless each has had an error already; then it drops the dead.
 * Once a program has called this, MPI_Barrier admits and releases nobody. */
static inline int causeway_pending(int *flag, int *new_size, int *new_ranks) {
    CAUSEWAY_FORWARD_("pending", (int *, int *, int *), (flag, new_size, new_ranks));
    *flag = 0;
    return MPI_SUCCESS;
}

/* Makes the change that causeway_pending showed. Collective over the old world and the joiners.
 * A leaver exits inside it. If the change has been refused meanwhile, `adopted` is 0 on every rank and
 * the world is as it was, so leavers must keep their state until then. */
static inline int causeway_adopt(int *adopted) {
    CAUSEWAY_FORWARD_("adopt", (int *), (adopted));
    *adopted = 0;
    return MPI_SUCCESS;
}

/* The epoch in which the communicator's collective calls run. It is the same on all its members. */
static inline int causeway_epoch(MPI_Comm comm, int *epoch) {
    CAUSEWAY_FORWARD_("epoch", (MPI_Comm, int *), (comm, epoch));
    *epoch = 0;
    return MPI_SUCCESS;
}

/* Takes the oldest message that a leaver never received and whose send had completed, as packed bytes.
 * If `bytes` comes back above `room`, the message stays for a call with more room. Once a program has
 * called this, such messages wait here and no longer go to error handlers. `comm` is MPI_COMM_NULL
 * if the communicator that carried the message has been freed. */
static inline int causeway_returned(int *flag, MPI_Comm *comm, int *tag, int *bytes, void *payload, int room) {
    CAUSEWAY_FORWARD_("returned", (int *, MPI_Comm *, int *, int *, void *, int),
                      (flag, comm, tag, bytes, payload, room));
    *flag = 0;
    return MPI_SUCCESS;
}

/* The node that this rank runs on now, in the form of MPI_Get_processor_name. That call gives the
 * rank's host, which no move changes. It may be called at any time, and runs no error handler. See docs/how-to/files.md. */
static inline int causeway_node(char *name, int *length) {
    CAUSEWAY_FORWARD_("node", (char *, int *), (name, length));
    return MPI_Get_processor_name(name, length);
}

#undef CAUSEWAY_FORWARD_
#endif
