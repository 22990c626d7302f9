/* What four ranks see when the last of them leaves. The argument says how rank 0 hears of two messages that
 * come back: through a `handler`, as a `code`, by `collect`ing it, or as a `fatal` error. */
#include "check.h"

enum { LEAVER = 3, IGNORED = 1, FAREWELL = 2, NEVER_SENT = 3 };

static int handled;

static void count_returned(MPI_Comm *comm, int *code, ...) {
    CHECK(*comm == WORLD && class_of(*code) == CAUSEWAY_ERR_RETURNED_EARLIER);
    handled++;
}

static int note(int code) {
    if (code != MPI_SUCCESS) count_returned(&(MPI_Comm){WORLD}, &code);
    return code;
}

static void await_both_returns(const char *manner) {
    static int payload[1 << 20];
    for (int flag, tag, bytes; handled < 2; usleep(1000)) {
        MPI_Comm comm;
        CHECK(MPI_Iprobe(0, NEVER_SENT, WORLD, &flag, MPI_STATUS_IGNORE) == MPI_SUCCESS);
        note(MPI_Send(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, WORLD));
        if (strcmp(manner, "collect")) continue;
        causeway_returned(&flag, &comm, &tag, &bytes, payload, sizeof payload);
        CHECK(!flag || (comm == WORLD && tag == IGNORED && payload[0] == 77 && (bytes == 4 || bytes == sizeof payload)));
        handled += flag;
    }
}

int main(int count, char **words) {
    start(&count, &words);
    int rank = rank_in(WORLD), value = 77, flag;
    MPI_Comm old;
    MPI_Comm_dup(WORLD, &old);
    MPI_Comm_set_errhandler(old, MPI_ERRORS_RETURN);
    MPI_Win window;
    MPI_Win_create_dynamic(MPI_INFO_NULL, WORLD, &window);
    MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
    MPI_Errhandler handler = strcmp(words[1], "code") ? MPI_ERRORS_ARE_FATAL : MPI_ERRORS_RETURN;
    if (!strcmp(words[1], "handler")) MPI_Comm_create_errhandler(count_returned, &handler);
    if (!strcmp(words[1], "collect")) causeway_returned(&flag, NULL, NULL, NULL, NULL, 0);
    MPI_Comm_set_errhandler(WORLD, handler);

    MPI_Request open;
    static int large[1 << 20] = {77}, room[(1 << 20) + 100];
    MPI_Buffer_attach(room, sizeof room);
    if (rank == 0) MPI_Send(&value, 1, MPI_INT, LEAVER, IGNORED, WORLD);
    if (rank == 0) MPI_Bsend(large, 1 << 20, MPI_INT, LEAVER, IGNORED, WORLD);
    if (rank == 1) MPI_Issend(&value, 1, MPI_INT, LEAVER, IGNORED, old, &open);
    if (rank == 2) MPI_Irecv(&flag, 1, MPI_INT, LEAVER, NEVER_SENT, old, &open);
    if (rank == LEAVER) MPI_Send(&value, 1, MPI_INT, 2, FAREWELL, WORLD);
    sum_over(WORLD, 1);
    if (rank == 0) puts("ready");
    do {
        usleep(1000);
        note(MPI_Barrier(WORLD));
    } while (size_of(WORLD) == 4);
    CHECK(rank != LEAVER);

    MPI_Status status;
    if (rank == 0) await_both_returns(words[1]);
    if (rank == 1) CHECK(class_of(MPI_Wait(&open, &status)) == CAUSEWAY_ERR_RETURNED);
    if (rank == 2) {
        CHECK(class_of(MPI_Wait(&open, &status)) == MPI_ERR_PROC_ABORTED);
        MPI_Recv(&flag, 1, MPI_INT, MPI_ANY_SOURCE, FAREWELL, WORLD, &status);
        CHECK(flag == 77 && status.MPI_SOURCE == MPI_UNDEFINED);
    }
    CHECK(class_of(MPI_Bcast(&value, 1, MPI_INT, 0, old)) == MPI_ERR_PROC_ABORTED);
    CHECK(class_of(MPI_Send(&value, 1, MPI_INT, LEAVER, 0, old)) == CAUSEWAY_ERR_RETURNED);
    CHECK(class_of(MPI_Win_free(&window)) == MPI_ERR_PROC_ABORTED && window == MPI_WIN_NULL);
    if (sum_over(WORLD, 1) == 3 && rank == 0) puts("leaver: ok");
    return MPI_Finalize();
}
