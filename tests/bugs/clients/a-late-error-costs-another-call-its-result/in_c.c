#include "case.h"

#define WORLD MPI_COMM_WORLD
#define IN &got, 1, MPI_INT
#define OUT &own, 1, MPI_INT
#define CHECK(claim) ((claim) || (printf("bad: %s\n", #claim), MPI_Abort(WORLD, 9)))
#define GIVES(call, result) (got = flag = which = count = -1, CHECK(!(call) && (result)))
#define POLLS(call, result) do GIVES(call, !flag || flag == 1 && (result)); while (!flag)

static int own, got, flag, which, count, back;
static MPI_Request request;

static void bear(int code) {
    MPI_Error_class(code, &code);
    CHECK(code == 0 || code == 111);
    back += code != 0;
}

static void give(void) { bear(MPI_Send(OUT, !rank, 1, WORLD)); }
static void post(void) { request = MPI_REQUEST_NULL, GIVES(MPI_Irecv(NULL, 0, MPI_INT, !rank, 2, WORLD, &request), request != MPI_REQUEST_NULL); }
static void exchange(void) { post(), bear(MPI_Ssend(NULL, 0, MPI_INT, !rank, 2, WORLD)); }

int main(int argc, char **argv) {
    int notes = atoi(argv[1]), both[2];
    MPI_Status status;
    MPI_Message message;
    MPI_Comm comm;
    MPI_File file;
    begin();
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    for (int note = 0; rank < 2 && note < notes; note++) MPI_Send(OUT, 2, 9, WORLD);
    for (int step = 0; size == 3; step++, usleep(20000)) {
        bear(MPI_Barrier(WORLD));
        MPI_Comm_size(WORLD, &size);
        if (rank == 0 && step == 2) puts("ready");
    }
    while (access("left", F_OK)) usleep(10000);

    int other = 2 - rank;
    own = 1 + rank;
    give(), GIVES(MPI_Probe(!rank, MPI_ANY_TAG, WORLD, &status), status.MPI_TAG == 1);
    GIVES(MPI_Iprobe(!rank, 1, WORLD, &flag, &status), flag == 1);
    GIVES(MPI_Recv(IN, !rank, 1, WORLD, &status), got == other);
    give(), GIVES(MPI_Mprobe(!rank, 1, WORLD, &message, &status), message != MPI_MESSAGE_NULL);
    GIVES(MPI_Mrecv(IN, &message, &status), got == other);
    give();
    POLLS(MPI_Improbe(!rank, 1, WORLD, &flag, &message, &status), message != MPI_MESSAGE_NULL);
    GIVES(MPI_Imrecv(IN, &message, &request) || MPI_Wait(&request, &status), got == other);
    GIVES(MPI_Isend(OUT, !rank, 1, WORLD, &request) || MPI_Request_free(&request), request == MPI_REQUEST_NULL);
    GIVES(MPI_Recv_init(IN, !rank, 1, WORLD, &request) || MPI_Start(&request) || MPI_Wait(&request, &status), got == other);
    GIVES(MPI_Sendrecv(OUT, !rank, 1, IN, !rank, 1, WORLD, &status), got == other);
    exchange(), GIVES(MPI_Waitall(1, &request, &status), status.MPI_TAG == 2);
    exchange(), GIVES(MPI_Waitany(1, &request, &which, &status), which == 0);
    exchange(), GIVES(MPI_Waitsome(1, &request, &count, &which, &status), count == 1 && which == 0);
    exchange();
    POLLS(MPI_Request_get_status(request, &flag, &status), status.MPI_TAG == 2);
    GIVES(MPI_Test(&request, &flag, &status), flag == 1);
    exchange();
    POLLS(MPI_Testall(1, &request, &flag, &status), request == MPI_REQUEST_NULL);
    exchange();
    POLLS(MPI_Testany(1, &request, &which, &flag, &status), which == 0);
    exchange();
    POLLS(MPI_Testsome(1, &request, &flag, &which, &status), which == 0);
    GIVES(MPI_Bcast(rank ? &got : &own, 1, MPI_INT, 0, WORLD), !rank || got == 1);
    GIVES(MPI_Reduce(&own, IN, MPI_SUM, 0, WORLD), rank || got == 3);
    GIVES(MPI_Allreduce(&own, IN, MPI_SUM, WORLD), got == 3);
    GIVES(MPI_Iallreduce(&own, IN, MPI_SUM, WORLD, &request) || MPI_Wait(&request, &status), got == 3);
    GIVES(MPI_Scan(&own, IN, MPI_SUM, WORLD), got == 1 + 2 * rank);
    GIVES(MPI_Allgather(OUT, both, 1, MPI_INT, WORLD), both[0] == 1 && both[1] == 2);
    GIVES(MPI_Scatter(both, 1, MPI_INT, IN, 0, WORLD), got == own);
    GIVES(MPI_Comm_dup(WORLD, &comm) || MPI_Comm_size(comm, &got) || MPI_Comm_free(&comm), got == 2);
    GIVES(MPI_Comm_split(WORLD, rank, 0, &comm) || MPI_Comm_size(comm, &got), got == 1);
    GIVES(MPI_File_open(WORLD, "words", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file), file != MPI_FILE_NULL);
    GIVES(MPI_File_write_at_all(file, 4 * rank, OUT, &status) || MPI_File_read_at_all(file, 4 * rank, IN, &status), got == own);
    GIVES(MPI_File_close(&file), file == MPI_FILE_NULL);

    CHECK(back < notes || !notes);
    for (int note = 0; note < notes; note++) bear(MPI_Send(OUT, MPI_PROC_NULL, 0, WORLD));
    CHECK(back == notes);
    puts("swept");
    return MPI_Finalize();
}
