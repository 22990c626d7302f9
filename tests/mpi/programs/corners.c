/* Corners of the standard, for three ranks. */
#include <pthread.h>

#include "cases.h"

/* MPI 4.1's, which an older header lacks. */
int MPI_Comm_attach_buffer(MPI_Comm, void *, int) __attribute__((weak));
int MPI_Comm_detach_buffer(MPI_Comm, void *, int *) __attribute__((weak));
int MPI_Comm_flush_buffer(MPI_Comm) __attribute__((weak));

static void freeing_a_communicator_detaches_its_buffer(void) {
    static char room[1000];
    for (int round = 0; round < 2; round++) {
        MPI_Comm comm;
        MPI_Comm_dup(WORLD, &comm);
        MPI_Comm_attach_buffer(comm, room, sizeof room);
        MPI_Comm_free(&comm);
    }
}

static void one_buffer_does_not_wait_for_another(void) {
    static char message[8 << 20], room[sizeof message + 1000], other[1000];
    void *address;
    int bytes;
    if (rank == 0) {
        MPI_Buffer_attach(room, sizeof room);
        MPI_Comm_attach_buffer(MPI_COMM_SELF, other, sizeof other);
        MPI_Bsend(message, sizeof message, MPI_CHAR, 1, 0, WORLD);
        MPI_Comm_flush_buffer(MPI_COMM_SELF);
        MPI_Comm_detach_buffer(MPI_COMM_SELF, &address, &bytes);
        CHECK(address == other && bytes == sizeof other);
    }
    hand_on(0, 1);
    if (rank == 1) MPI_Recv(message, sizeof message, MPI_CHAR, 0, 0, WORLD, MPI_STATUS_IGNORE);
    if (rank == 0) MPI_Buffer_detach(&address, &bytes);
}

static void names(void) {
    char name[MPI_MAX_OBJECT_NAME];
    int length;
    MPI_Datatype type;
    MPI_Win window;
    MPI_Type_dup(MPI_INT, &type);
    MPI_Type_set_name(type, " a  ");
    MPI_Type_get_name(type, name, &length);
    CHECK(!strcmp(name, " a") && length == 2);
    MPI_Win_create_dynamic(MPI_INFO_NULL, WORLD, &window);
    MPI_Win_set_name(window, " b  ");
    MPI_Win_get_name(window, name, &length);
    CHECK(!strcmp(name, " b") && length == 2);
    MPI_Win_free(&window), MPI_Type_free(&type);
    MPI_Type_get_name(type, name, &length);
    CHECK(!strcmp(name, "MPI_DATATYPE_NULL"));
    MPI_Win_get_name(window, name, &length);
    CHECK(!strcmp(name, "MPI_WIN_NULL"));
}

static int handled;

static void count_error(MPI_Comm *comm, int *code, ...) { handled++; }
static void count_window_error(MPI_Win *window, int *code, ...) { handled++; }

static void errors_go_to_the_handler_that_the_call_names(void) {
    MPI_Errhandler handler;
    MPI_Comm comm;
    MPI_Comm_create_errhandler(count_error, &handler);
    handled = 0;
    int code = MPI_Comm_create_from_group(MPI_GROUP_NULL, "tag", MPI_INFO_NULL, handler, &comm);
    CHECK(class_of(code) == MPI_ERR_GROUP && handled == 1);
    MPI_Errhandler_free(&handler);

    MPI_Session session;
    CHECK(class_of(MPI_Session_init(MPI_COMM_SELF, MPI_ERRORS_RETURN, &session)) == MPI_ERR_INFO);
}

static void a_failure_among_several_requests_gives_the_very_code_of_the_standard(void) {
    MPI_Comm alone;
    MPI_Request requests[2];
    MPI_Status statuses[2];
    int out[2] = {1, 2}, in;
    MPI_Comm_dup(MPI_COMM_SELF, &alone), MPI_Comm_set_errhandler(alone, MPI_ERRORS_RETURN);
    MPI_Isend(out, 2, MPI_INT, 0, 0, alone, &requests[0]);
    MPI_Irecv(&in, 1, MPI_INT, 0, 0, alone, &requests[1]);
    CHECK(MPI_Waitall(2, requests, statuses) == MPI_ERR_IN_STATUS);
    CHECK(statuses[0].MPI_ERROR == MPI_SUCCESS && class_of(statuses[1].MPI_ERROR) == MPI_ERR_TRUNCATE);
    MPI_Comm_free(&alone);
}

static void a_window_request_fails_once_and_on_its_window(void) {
    int value = 0, *memory;
    MPI_Win window;
    MPI_Request request;
    MPI_Errhandler handler;
    MPI_Win_allocate(sizeof value, sizeof value, MPI_INFO_NULL, WORLD, &memory, &window);
    MPI_Win_create_errhandler(count_window_error, &handler);
    MPI_Win_set_errhandler(window, handler);
    handled = 0;
    MPI_Win_lock_all(0, window);
    MPI_Rget(&value, 1, MPI_INT, 0, 5, 1, MPI_INT, window, &request);
    CHECK(class_of(MPI_Wait(&request, MPI_STATUS_IGNORE)) == MPI_ERR_RMA_RANGE);
    CHECK(MPI_Win_unlock_all(window) == MPI_SUCCESS && handled == 1);
    MPI_Win_free(&window), MPI_Errhandler_free(&handler);
}

static int expect_last_put(MPI_Win window, int key, void *memory, void *state) {
    CHECK(rank != 0 || *(int *)memory == 7);
    return MPI_SUCCESS;
}

/* Programs free a window's memory from such a function. */
static void a_windows_attributes_outlive_all_access(void) {
    int key, value = 7, memory = 0;
    MPI_Win window;
    MPI_Win_create(&memory, sizeof memory, 1, MPI_INFO_NULL, WORLD, &window);
    MPI_Win_create_keyval(MPI_WIN_NULL_COPY_FN, expect_last_put, &key, NULL);
    MPI_Win_set_attr(window, key, &memory);
    hand_on(0, 1);
    if (rank == 1) {
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
        MPI_Put(&value, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
        MPI_Win_unlock(0, window);
    }
    MPI_Win_free(&window), MPI_Win_free_keyval(&key);
}

static int copy_unless(MPI_Comm comm, int key, void *refuses, void *value, void *copy, int *flag) {
    *(void **)copy = value, *flag = 1;
    return refuses ? MPI_ERR_OTHER : MPI_SUCCESS;
}

static int count_deletion(MPI_Comm comm, int key, void *value, void *state) { return handled++, MPI_SUCCESS; }

static void a_failed_duplicate_deletes_what_it_copied(void) {
    int keys[2];
    MPI_Comm comm, twin;
    MPI_Comm_dup(WORLD, &comm);
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    for (long at = 0; at < 2; at++) {
        MPI_Comm_create_keyval(copy_unless, count_deletion, &keys[at], (void *)at);
        MPI_Comm_set_attr(comm, keys[at], NULL);
    }
    handled = 0;
    CHECK(MPI_Comm_dup(comm, &twin) != MPI_SUCCESS && handled == 1);
    MPI_Comm_free(&comm);
}

static void a_graph_may_name_the_null_process(void) {
    int below = rank ? rank - 1 : MPI_PROC_NULL, above = rank + 1 < size ? rank + 1 : MPI_PROC_NULL, got = -1;
    MPI_Comm line;
    MPI_Dist_graph_create_adjacent(WORLD, 1, &below, &size, 1, &above, &size, MPI_INFO_NULL, 0, &line);
    MPI_Neighbor_allgather(&rank, 1, MPI_INT, &got, 1, MPI_INT, line);
    CHECK(got == rank - 1);
    MPI_Comm_free(&line);
}

static void characters_can_be_swapped(void) {
    char *memory, old = 0;
    MPI_Win window;
    MPI_Win_allocate(1, 1, MPI_INFO_NULL, WORLD, &memory, &window);
    *memory = 'a';
    MPI_Win_fence(0, window);
    MPI_Compare_and_swap("b", "a", &old, MPI_CHAR, (rank + 1) % size, 0, window);
    MPI_Win_fence(0, window);
    CHECK(old == 'a' && *memory == 'b');
    MPI_Win_free(&window);
}

static void empty_types_and_counts(void) {
    int zeros[3] = {0}, value = 5, count;
    MPI_Datatype empty;
    MPI_Status status;
    MPI_Type_contiguous(0, MPI_INT, &empty), MPI_Type_commit(&empty);
    MPI_Sendrecv(NULL, 3, empty, (rank + 1) % size, 0, NULL, 3, empty, MPI_ANY_SOURCE, 0, WORLD, &status);
    MPI_Get_count(&status, empty, &count);
    CHECK(count == 0);
    MPI_Bcast(NULL, 4, empty, 1, WORLD);
    MPI_Allgather(NULL, 2, empty, NULL, 0, MPI_INT, WORLD);
    MPI_Alltoallv(NULL, zeros, zeros, MPI_INT, NULL, zeros, zeros, MPI_INT, WORLD);
    MPI_Reduce_scatter(NULL, NULL, zeros, MPI_DOUBLE, MPI_SUM, WORLD);
    MPI_Exscan(MPI_IN_PLACE, &value, 0, MPI_INT, MPI_SUM, WORLD);
    MPI_Allreduce(NULL, NULL, 0, MPI_DOUBLE, MPI_SUM, WORLD);
    MPI_Pack(NULL, 2, empty, NULL, 0, &count, WORLD);
    CHECK(value == 5 && count == 0);
    MPI_Type_free(&empty);
}

static void add_at_the_types_address(void *left, void *right, int *count, MPI_Datatype *type) {
    MPI_Aint start, extent;
    MPI_Type_get_true_extent(*type, &start, &extent);
    *(int *)((char *)right + start) += *(int *)((char *)left + start);
}

static void absolute_addresses(void) {
    int value = rank + 1, one = 1;
    MPI_Aint address;
    MPI_Datatype there, from_zero;
    MPI_Op add;
    MPI_Get_address(&value, &address);
    MPI_Type_create_hindexed(1, &one, &address, MPI_INT, &there);
    MPI_Type_create_resized(there, 0, sizeof value, &from_zero);
    MPI_Type_commit(&there), MPI_Type_commit(&from_zero);
    MPI_Op_create(add_at_the_types_address, 0, &add);
    MPI_Allreduce(MPI_IN_PLACE, MPI_BOTTOM, 1, there, add, WORLD);
    CHECK(value == 6);
    MPI_Allreduce(MPI_IN_PLACE, MPI_BOTTOM, 1, from_zero, add, WORLD);
    CHECK(value == 18);
    value = rank;
    MPI_Sendrecv_replace(MPI_BOTTOM, 1, there, (rank + 1) % size, 0, MPI_ANY_SOURCE, 0, WORLD, MPI_STATUS_IGNORE);
    CHECK(value == (rank + size - 1) % size);
    MPI_Op_free(&add), MPI_Type_free(&there), MPI_Type_free(&from_zero);
}

/* MPI forbids both, and MPICH takes the first and reports the second. */
static void mistakes_end_as_in_mpich(void) {
    int sum, pair[3];
    MPI_Request request;
    if (rank == 0) MPI_Barrier(WORLD);
    MPI_Iallreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, WORLD, &request);
    if (rank != 0) MPI_Barrier(WORLD);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    CHECK(sum == 3);

    MPI_Comm alone;
    MPI_Datatype apart;
    MPI_Comm_dup(MPI_COMM_SELF, &alone), MPI_Comm_set_errhandler(alone, MPI_ERRORS_RETURN);
    MPI_Type_vector(2, 1, 2, MPI_INT, &apart), MPI_Type_commit(&apart);
    CHECK(MPI_Sendrecv("abc", 3, MPI_CHAR, 0, 0, pair, 1, apart, 0, 0, alone, MPI_STATUS_IGNORE) != MPI_SUCCESS);
    CHECK(MPI_Sendrecv(&rank, 1, MPI_INT, 0, 0, pair, 1, apart, 0, 0, alone, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    MPI_Type_free(&apart), MPI_Comm_free(&alone);
}

static void cancelling_a_send_to_oneself_is_settled_at_once(void) {
    for (int probed = 0; probed < 2; probed++) {
        int done, cancelled = 0;
        MPI_Request request;
        MPI_Status status;
        MPI_Issend(NULL, 0, MPI_INT, rank, 5, WORLD, &request);
        if (probed) MPI_Probe(rank, 5, WORLD, &status);
        MPI_Cancel(&request);
        MPI_Test(&request, &done, &status);
        if (done) MPI_Test_cancelled(&status, &cancelled);
        CHECK(cancelled);
    }
}

static void backward_extents(void) {
    int all[3] = {0}, mine = rank + 1;
    MPI_Datatype backward;
    MPI_Type_create_resized(MPI_INT, 0, -(MPI_Aint)sizeof mine, &backward), MPI_Type_commit(&backward);
    MPI_Allgather(&mine, 1, MPI_INT, &all[2], 1, backward, WORLD);
    CHECK(all[0] == 3 && all[1] == 2 && all[2] == 1);
    MPI_Allgatherv(&mine, 1, MPI_INT, &all[1], (int[]){1, 1, 1}, (int[]){1, 0, -1}, backward, WORLD);
    CHECK(all[0] == 1 && all[1] == 2 && all[2] == 3);
    MPI_Type_free(&backward);
}

static char *program;

static void a_program_that_a_rank_starts_runs_alone(void) {
    if (size == 1) return;
    char line[4200];
    snprintf(line, sizeof line, "'%s' %s > /dev/null", program, __func__);
    CHECK(system(line) == 0 && sum_over(WORLD, 1) == 3);
}

static void a_group_may_span_worlds(void) {
    MPI_Comm inter, merged, made;
    MPI_Group group;
    char *arguments[] = {"a_group_may_span_worlds", NULL};
    MPI_Comm_get_parent(&inter);
    int child = inter != MPI_COMM_NULL;
    if (!child) MPI_Comm_spawn(program, arguments, 1, MPI_INFO_NULL, 0, WORLD, &inter, MPI_ERRCODES_IGNORE);
    MPI_Intercomm_merge(inter, child, &merged);
    MPI_Comm_group(merged, &group);
    MPI_Comm_create_from_group(group, "both", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &made);
    CHECK(sum_over(made, 1) == 4);
    MPI_Group_free(&group), MPI_Comm_free(&made), MPI_Comm_free(&merged), MPI_Comm_disconnect(&inter);
}

static char port[MPI_MAX_PORT_NAME];

static void *meet_at_the_port(void *alone) {
    for (int round = 0; round < 10; round++) {
        MPI_Comm inter;
        (rank == 0 ? MPI_Comm_accept : MPI_Comm_connect)(port, MPI_INFO_NULL, 0, *(MPI_Comm *)alone, &inter);
        CHECK(sum_over(inter, rank == 0) == (rank != 0));
        MPI_Comm_disconnect(&inter);
    }
    return NULL;
}

static void threads_share_a_port(void) {
    int count = rank == 0 ? 4 : 2;
    pthread_t threads[4];
    MPI_Comm alone[4];
    if (rank == 0) MPI_Open_port(MPI_INFO_NULL, port);
    MPI_Bcast(port, sizeof port, MPI_CHAR, 0, WORLD);
    for (int at = 0; at < count; at++) MPI_Comm_dup(MPI_COMM_SELF, &alone[at]);
    for (int at = 0; at < count; at++) pthread_create(&threads[at], NULL, meet_at_the_port, &alone[at]);
    for (int at = 0; at < count; at++) pthread_join(threads[at], NULL), MPI_Comm_free(&alone[at]);
    if (rank == 0) MPI_Close_port(port);
}

static void a_closed_port_refuses_callers(void) {
    MPI_Comm alone, inter;
    MPI_Info patient;
    MPI_Comm_dup(MPI_COMM_SELF, &alone);
    MPI_Comm_set_errhandler(alone, MPI_ERRORS_RETURN);
    MPI_Info_create(&patient), MPI_Info_set(patient, "timeout", "100000");
    if (rank == 0) MPI_Open_port(MPI_INFO_NULL, port);
    MPI_Bcast(port, sizeof port, MPI_CHAR, 0, WORLD);
    /* Rank 1 is likely to wait already when the port closes, and rank 2 comes afterwards. */
    if (rank == 0) usleep(200000), MPI_Close_port(port);
    hand_on(0, 2);
    if (rank != 0) CHECK(class_of(MPI_Comm_connect(port, patient, 0, alone, &inter)) == MPI_ERR_PORT);
    MPI_Info_set(patient, "timeout", "0.1");
    sprintf(strchr(strchr(port, ':') + 1, ':'), ":4000000000:1");
    CHECK(class_of(MPI_Comm_connect(port, patient, 0, alone, &inter)) == MPI_ERR_PORT);
    MPI_Info_free(&patient), MPI_Comm_free(&alone);
}

int main(int count, char **words) {
    const Case cases[] = {
        CASE(freeing_a_communicator_detaches_its_buffer),
        CASE(one_buffer_does_not_wait_for_another),
        CASE(names),
        CASE(a_failure_among_several_requests_gives_the_very_code_of_the_standard),
        CASE(a_window_request_fails_once_and_on_its_window),
        CASE(a_windows_attributes_outlive_all_access),
        CASE(a_failed_duplicate_deletes_what_it_copied),
        CASE(a_graph_may_name_the_null_process),
        CASE(characters_can_be_swapped),
        CASE(empty_types_and_counts),
        CASE(absolute_addresses),
        CASE(mistakes_end_as_in_mpich),
        CASE(cancelling_a_send_to_oneself_is_settled_at_once),
        CASE(backward_extents),
        CASE(a_program_that_a_rank_starts_runs_alone),
        CASE(a_group_may_span_worlds),
        CASE(threads_share_a_port),
        CASE(a_closed_port_refuses_callers),
        CASE(errors_go_to_the_handler_that_the_call_names),
        {0}};
    program = words[0];
    return run_cases(count, words, cases);
}
