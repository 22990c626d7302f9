/* A tour of the library on six ranks: point-to-point, communicators, threads and bad arguments. */
#include <pthread.h>

#include "check.h"

static int rank, size, next, previous;

static void send_modes_keep_their_order(void) {
    static char room[4096];
    int values[4] = {10, 11, 12, 13}, got, count;
    MPI_Request requests[3];
    MPI_Status status;
    MPI_Buffer_attach(room, sizeof room);
    MPI_Issend(&values[0], 1, MPI_INT, next, 0, WORLD, &requests[0]);
    MPI_Bsend(&values[1], 1, MPI_INT, next, 1, WORLD);
    MPI_Send_init(&values[2], 1, MPI_INT, next, 2, WORLD, &requests[1]);
    MPI_Start(&requests[1]);
    MPI_Isend_c(&values[3], 1, MPI_INT, next, 3, WORLD, &requests[2]);
    MPI_Test(&requests[0], &got, MPI_STATUS_IGNORE);
    CHECK(!got);
    MPI_Barrier(WORLD);
    for (int tag = 0; tag < 4; tag++) {
        MPI_Message message;
        MPI_Mprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &message, &status);
        MPI_Get_count(&status, MPI_INT, &count);
        MPI_Mrecv(&got, 1, MPI_INT, &message, &status);
        CHECK(count == 1 && got == 10 + tag && status.MPI_TAG == tag && status.MPI_SOURCE == previous);
    }
    MPI_Status statuses[3];
    MPI_Waitall(3, requests, statuses);
    CHECK(requests[0] == MPI_REQUEST_NULL && requests[1] != MPI_REQUEST_NULL);
    MPI_Request_free(&requests[1]);
    void *address;
    MPI_Buffer_detach(&address, &count);
    CHECK(address == room && count == sizeof room);

    MPI_Irecv(&got, 1, MPI_INT, previous, 99, WORLD, &requests[0]);
    MPI_Cancel(&requests[0]);
    MPI_Wait(&requests[0], &status);
    MPI_Test_cancelled(&status, &got);
    CHECK(got);
}

static void partitions_arrive_whole(void) {
    int out[4], in[4];
    MPI_Request requests[2];
    MPI_Status statuses[2];
    MPI_Psend_init(out, 4, 1, MPI_INT, next, 0, WORLD, MPI_INFO_NULL, &requests[0]);
    MPI_Precv_init(in, 2, 2, MPI_INT, previous, 0, WORLD, MPI_INFO_NULL, &requests[1]);
    for (int round = 0; round < 2; round++) {
        MPI_Startall(2, requests);
        for (int part = 3; part >= 0; part--) out[part] = 100 * round + 10 * rank + part, MPI_Pready(part, requests[0]);
        MPI_Waitall(2, requests, statuses);
        for (int part = 0; part < 4; part++) CHECK(in[part] == 100 * round + 10 * previous + part);
    }
    MPI_Request_free(&requests[0]), MPI_Request_free(&requests[1]);
}

static void communicators_have_the_right_members(void) {
    MPI_Comm half, inter, merged, grid, row, point, node, twin;
    MPI_Comm_split(WORLD, rank % 2, -rank, &half);
    CHECK(rank_in(half) == 2 - rank / 2 && sum_over(half, rank) == (rank % 2 ? 9 : 6));
    MPI_Intercomm_create(half, 0, WORLD, rank % 2 ? 4 : 5, 7, &inter);
    CHECK(sum_over(inter, rank) == (rank % 2 ? 6 : 9));
    MPI_Intercomm_merge(inter, rank % 2 == 0, &merged);
    CHECK(rank_in(merged) == rank_in(half) + (rank % 2 ? 0 : 3));
    MPI_Cart_create(WORLD, 2, (int[]){2, 3}, (int[]){0, 1}, 1, &grid);
    MPI_Cart_sub(grid, (int[]){0, 1}, &row);
    CHECK(sum_over(row, rank) == (rank < 3 ? 3 : 12));
    MPI_Cart_sub(grid, (int[]){0, 0}, &point);
    CHECK(sum_over(point, rank) == rank);
    MPI_Comm_split_type(WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    CHECK(size_of(node) == 1);

    /* A duplicate is made without a message, so one may arrive before its communicator exists. */
    int got = 0, flag;
    if (rank == size - 1) MPI_Recv(&got, 1, MPI_INT, 0, 1, WORLD, MPI_STATUS_IGNORE);
    MPI_Comm_dup(WORLD, &twin);
    if (rank == 0) {
        MPI_Send(&size, 1, MPI_INT, size - 1, 0, twin);
        MPI_Send(&rank, 1, MPI_INT, size - 1, 1, WORLD);
    } else if (rank == size - 1) {
        MPI_Iprobe(0, 0, WORLD, &flag, MPI_STATUS_IGNORE);
        MPI_Recv(&got, 1, MPI_INT, 0, 0, twin, MPI_STATUS_IGNORE);
        CHECK(!flag && got == size);
    }

    MPI_Session session;
    MPI_Group group;
    MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, &session);
    MPI_Group_from_session_pset(session, "mpi://WORLD", &group);
    MPI_Comm_create_from_group(group, "tour", MPI_INFO_NULL, MPI_ERRORS_RETURN, &twin);
    CHECK(sum_over(twin, 1) == size);
    MPI_Session_finalize(&session);
}

static void *ring_on_own_communicator(void *own) {
    MPI_Comm comm = *(MPI_Comm *)own;
    for (int round = 0, got; round < 20; round++) {
        MPI_Sendrecv(&round, 1, MPI_INT, next, 0, &got, 1, MPI_INT, previous, 0, comm, MPI_STATUS_IGNORE);
        CHECK(got == round && sum_over(comm, round) == size * round);
    }
    return NULL;
}

static void threads_communicate_at_once(void) {
    pthread_t threads[4];
    MPI_Comm comms[4];
    for (int at = 0; at < 4; at++) MPI_Comm_dup(WORLD, &comms[at]);
    for (int at = 0; at < 4; at++) pthread_create(&threads[at], NULL, ring_on_own_communicator, &comms[at]);
    for (int at = 0; at < 4; at++) pthread_join(threads[at], NULL);
}

static void bad_arguments_get_their_class(void) {
    int pair[2] = {0}, length;
    char text[MPI_MAX_ERROR_STRING];
    MPI_Request garbage = 12345;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    CHECK(class_of(MPI_Send(pair, 1, MPI_INT, size, 0, WORLD)) == MPI_ERR_RANK);
    CHECK(class_of(MPI_Send(pair, -1, MPI_INT, 0, 0, WORLD)) == MPI_ERR_COUNT);
    CHECK(class_of(MPI_Send(pair, 1, MPI_INT, 0, -5, WORLD)) == MPI_ERR_TAG);
    CHECK(class_of(MPI_Send(NULL, 1, MPI_INT, 0, 0, WORLD)) == MPI_ERR_BUFFER);
    CHECK(class_of(MPI_Send(pair, 1, MPI_DATATYPE_NULL, 0, 0, WORLD)) == MPI_ERR_TYPE);
    CHECK(class_of(MPI_Send(pair, 1, MPI_INT, 0, 0, MPI_COMM_NULL)) == MPI_ERR_COMM);
    CHECK(class_of(MPI_Bsend(pair, 1, MPI_INT, 0, 0, WORLD)) == MPI_ERR_BUFFER);
    CHECK(class_of(MPI_Comm_rank(WORLD, NULL)) == MPI_ERR_ARG);
    CHECK(class_of(MPI_Wait(&garbage, MPI_STATUS_IGNORE)) == MPI_ERR_REQUEST);
    CHECK(class_of(MPI_Cartdim_get(WORLD, pair)) == MPI_ERR_TOPOLOGY);
    int code = MPI_Sendrecv(pair, 2, MPI_INT, next, 0, &length, 1, MPI_INT, previous, 0, WORLD, MPI_STATUS_IGNORE);
    CHECK(class_of(code) == MPI_ERR_TRUNCATE);
    MPI_Error_string(MPIX_Comm_revoke(WORLD), text, &length);
    CHECK(strstr(text, "does not implement MPIX_Comm_revoke"));
}

int main(int count, char **words) {
    int level;
    MPI_Init_thread(&count, &words, MPI_THREAD_MULTIPLE, &level);
    rank = rank_in(WORLD), size = size_of(WORLD), next = (rank + 1) % size, previous = (rank + size - 1) % size;
    CHECK(level == MPI_THREAD_MULTIPLE && size == 6);
    if (count > 1) MPI_Send(&rank, 1, MPI_INT, rank == 3 ? 17 : MPI_PROC_NULL, 0, WORLD);
    send_modes_keep_their_order();
    partitions_arrive_whole();
    communicators_have_the_right_members();
    threads_communicate_at_once();
    bad_arguments_get_their_class();
    if (sum_over(WORLD, 1) == size && rank == 0) puts("semantics: ok");
    return MPI_Finalize();
}
