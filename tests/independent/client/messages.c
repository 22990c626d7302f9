/* Point-to-point traffic. Sends and receives stay open from step to step, and so through every resize.
 *
 * A message's tag names it: its sender, and a serial number. Lane 0 is the world, lane -1 the second
 * thread's, and lane -2 is partitioned. Any other lane is the duplicate of the world that was made in that step. */
#include <limits.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "causeway.h"
#include "client.h"

#define SERIAL_BITS 19
#define SENDS 96
#define RECEIVES 4
#define BYTES_MIN 8

static struct send {
    MPI_Request request;
    struct head *payload;
} sends[SENDS];

static struct receive {
    MPI_Request request;
    struct head *payload;
    long order;
    int step, named;
} receives[RECEIVES];

static int bytes_max, collects_returns, lasts_received;
static long receives_posted;
static struct head *scratch;

static void handle(MPI_Comm *comm, int *code, ...) {
    char text[MPI_MAX_ERROR_STRING];
    int length;
    (void)comm;
    int is_unknown = class_of(*code) == CAUSEWAY_ERR_UNKNOWN_EARLIER;
    if (class_of(*code) != CAUSEWAY_ERR_RETURNED_EARLIER && !is_unknown) return;
    MPI_Error_string(*code, text, &length);
    if (strstr(text, "whether it did its share")) return; /* It tells of a death, and of no message. */
    for (char *end; (end = strchr(text, '\n'));) *end = ' ';
    record("%s %s", is_unknown ? "unknown" : "handled", text);
}

void start_messages(int largest, int collects) {
    MPI_Errhandler handler;
    MPI_Comm_create_errhandler(handle, &handler);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
    bytes_max = largest;
    collects_returns = collects;
    scratch = malloc(bytes_max);
    for (int at = 0; at < RECEIVES; at++)
        receives[at] = (struct receive){.request = MPI_REQUEST_NULL, .payload = malloc(bytes_max)};
}

/* Mostly small, and often within a few bytes of a power of two, where a library changes its method. */
int draw_size(void) {
    int kind = draw(100);
    int bytes = kind < 85 ? draw(300) : kind < 98 ? (64u << draw(12)) + draw(65) - 32 : draw(bytes_max);
    return bytes < BYTES_MIN ? BYTES_MIN : bytes > bytes_max ? bytes_max : bytes;
}

struct head *compose(int lane, int rank, int bytes, int synchronous, int is_last) {
    static _Atomic int serials;
    struct head *payload = malloc(bytes);
    int serial = ++serials, tag = me << SERIAL_BITS | serial;
    if (serial >> SERIAL_BITS || me >> (28 - SERIAL_BITS)) exit(70);
    fill(payload, bytes, tag + salt());
    *payload = (struct head){tag, bytes, is_last};
    record("post %d %d %d %d %u %d", tag, lane, world.clients[rank], bytes, digest(payload, bytes), synchronous);
    return payload;
}

static int post_send_of(int bytes, int synchronous, int rank, int is_last) {
    struct send *send = sends;
    while (send < sends + SENDS && send->payload) send++;
    if (send == sends + SENDS) return 0;
    send->payload = compose(0, rank, bytes, synchronous, is_last);
    int code = (synchronous ? MPI_Issend : MPI_Isend)(send->payload, bytes, MPI_BYTE, rank, send->payload->tag,
                                                      MPI_COMM_WORLD, &send->request);
    if (code != MPI_SUCCESS) {
        record("sent %d %d", send->payload->tag, class_of(code));
        free(send->payload);
        send->payload = NULL;
    }
    return 1;
}

static int post_send(int rank, int is_last) { return post_send_of(draw_size(), draw(12) == 0, rank, is_last); }

/* A send that cannot tell of a failure later. Nothing says when a freed one is over, so unless it is
 * buffered its buffer is kept for good. */
static void send_and_forget(int rank) {
    int bytes = BYTES_MIN + draw(200), code;
    struct head *payload = compose(0, rank, bytes, 0, 0);
    MPI_Request request;
    int is_buffered = draw(2);
    code = (is_buffered ? MPI_Ibsend : MPI_Isend)(payload, bytes, MPI_BYTE, rank, payload->tag, MPI_COMM_WORLD, &request);
    if (code == MPI_SUCCESS) code = MPI_Request_free(&request);
    record("freed %d %d", payload->tag, class_of(code));
    if (is_buffered) free(payload);
}

/* Gives the number still open. A finished send's buffer is overwritten, as a program's would be. */
static int test_sends(void) {
    int open = 0;
    for (struct send *send = sends; send < sends + SENDS; send++) {
        int done = 0;
        if (!send->payload) continue;
        int code = MPI_Test(&send->request, &done, MPI_STATUS_IGNORE);
        if (!done && code == MPI_SUCCESS) {
            open++;
            continue;
        }
        record("sent %d %d", send->payload->tag, class_of(code));
        explicit_bzero(send->payload, send->payload->bytes);
        free(send->payload);
        send->payload = NULL;
    }
    return open;
}

void record_receipt(int lane, long order, int step, const MPI_Status *status, const struct head *payload) {
    int bytes;
    MPI_Get_count(status, MPI_BYTE, &bytes);
    record("received %d %d %ld %d %d %d %u", status->MPI_TAG, lane, order, step, status->MPI_SOURCE, bytes,
           digest(payload, bytes));
    if (payload->is_last) lasts_received++;
}

/* The first receive names a source, and the others take any. */
static void post_receives(void) {
    for (struct receive *receive = receives; receive < receives + RECEIVES; receive++) {
        if (receive->request != MPI_REQUEST_NULL) continue;
        int source = receive == receives ? (int)draw(world.size) : MPI_ANY_SOURCE;
        receive->named = source == MPI_ANY_SOURCE ? -1 : world.clients[source];
        receive->order = receives_posted++;
        receive->step = world.step;
        *receive->payload = (struct head){0};
        succeeded("Irecv", MPI_Irecv(receive->payload, bytes_max, MPI_BYTE, source, MPI_ANY_TAG, MPI_COMM_WORLD,
                                     &receive->request));
    }
}

static void test_receives(void) {
    for (struct receive *receive = receives; receive < receives + RECEIVES; receive++) {
        MPI_Status status;
        int done = 0, cancelled = 0;
        if (receive->request == MPI_REQUEST_NULL) continue;
        int code = MPI_Test(&receive->request, &done, &status);
        if (code != MPI_SUCCESS) {
            record("unreceived %ld %d %d", receive->order, receive->named, class_of(code));
            receive->request = MPI_REQUEST_NULL;
        } else if (done) {
            MPI_Test_cancelled(&status, &cancelled);
            if (cancelled) record("cancelled %d", receive->named);
            else record_receipt(0, receive->order, receive->step, &status, receive->payload);
        }
    }
}

/* Takes a message that has arrived, if there is one. Its payload may be yet to come. */
static int take_arrival(void) {
    MPI_Message message;
    MPI_Status status;
    int found = 0;
    if (!succeeded("Improbe", MPI_Improbe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &found, &message, &status)))
        return 0;
    if (!found) return 0;
    long order = receives_posted++;
    int code = MPI_Mrecv(scratch, bytes_max, MPI_BYTE, &message, &status);
    if (code == MPI_SUCCESS) record_receipt(0, order, world.step, &status, scratch);
    else record("unreceived %ld -1 %d", order, class_of(code));
    return 1;
}

static void collect_returns(void) {
    while (collects_returns) {
        MPI_Comm comm;
        int found, tag, bytes;
        if (!succeeded("returned", causeway_returned(&found, &comm, &tag, &bytes, scratch, bytes_max)) || !found) return;
        record("returned %d %d %u", tag, bytes, digest(scratch, bytes));
    }
}

/* As fast as sends complete, which fills whatever lies between two clients. */
static void flood(int rank) {
    for (int sent = 0; sent < 2000 && test_sends() < SENDS;)
        while (post_send(rank, 0)) sent++;
}

/* Keeps traffic going while it waits, so that sends are posted into cuts. In some steps a client receives
 * nothing, and so a leaver has messages to give back. */
void exchange_until(MPI_Request *request, int *code) {
    static int deaf_until;
    if (draw(3) == 0 && deaf_until <= world.step) deaf_until = world.step + (draw(10) ? 1 : 12);
    int is_deaf = world.step < deaf_until || is_told("deaf");
    if (draw(2)) send_and_forget(draw(world.size));
    if (draw(100) == 0) flood(draw(world.size));
    for (int done = 0, pass = 0; !done; pass++) {
        collect_returns();
        int burst = pass == 0 ? draw(40) : pass < 60 || pass % 20 == 0;
        while (burst-- && post_send(draw(world.size), 0)) continue;
        test_sends();
        test_partitioned(is_deaf ? 0 : world.step);
        if (!is_deaf) {
            test_receives();
            while (take_arrival()) continue;
            post_receives();
        }
        *code = MPI_Test(request, &done, MPI_STATUS_IGNORE);
        if (*code != MPI_SUCCESS) return;
        if (!done) usleep(pass < 60 ? 1000 : 5000);
    }
}

/* With receives that name their sender. */
static void take_backlog(void) {
    for (int rank = 0; rank < world.size; rank++) {
        MPI_Status status;
        int found = 0;
        while (succeeded("Iprobe", MPI_Iprobe(rank, MPI_ANY_TAG, MPI_COMM_WORLD, &found, &status)) && found) {
            long order = receives_posted++;
            int code = MPI_Recv(scratch, bytes_max, MPI_BYTE, rank, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
            if (code == MPI_SUCCESS) record_receipt(0, order, world.step, &status, scratch);
            else record("unreceived %ld %d %d", order, world.clients[rank], class_of(code));
        }
    }
}

/* Slowly, so that there is always room for another send. */
void exchange_once(void) {
    static int was_deaf;
    int is_deaf = is_told("deaf");
    post_send(draw(world.size), 0);
    if (draw(4) == 0) send_and_forget(draw(world.size));
    test_sends();
    if (!is_deaf) {
        test_receives();
        if (was_deaf) take_backlog();
        while (take_arrival()) continue;
    }
    was_deaf = is_deaf;
    usleep(40000);
}

static void send_to_all(int synchronous, double then_wait_seconds) {
    for (int rank = 0; rank < world.size; rank++) post_send_of(BYTES_MIN, synchronous, rank, 0);
    for (double until = now() + then_wait_seconds; now() < until; usleep(10000)) test_sends();
}

/* Synchronous sends wait for their receives, past the time-out and with nothing else on the way. Then others follow. */
void send_after_a_silence(void) {
    for (int used_up = 0; used_up < RECEIVES; used_up++) send_to_all(0, 0.05);
    send_to_all(1, 2);
    send_to_all(0, 0.5);
}

/* Each is blocking, so the first that meets a cut must wait there. */
void send_buffered_to_all(void) {
    for (int rank = 0; rank < world.size; rank++) {
        struct head *payload = compose(0, rank, BYTES_MIN, 0, 0);
        int code = MPI_Bsend(payload, BYTES_MIN, MPI_BYTE, rank, payload->tag, MPI_COMM_WORLD);
        record("buffered %d %d", payload->tag, class_of(code));
        free(payload);
    }
}

/* More for each rank than its open receives can take, and a partitioned message. */
void send_a_backlog(void) {
    post_partitioned(world.size);
    for (int round = 0; round < 4 * RECEIVES; round++) send_to_all(0, 0.05);
}

/* A little for every rank, and no waiting: what a node sends by way of a relay even inside its domain. Now and then
 * a burst, or a long or synchronous message, puts it back on its direct connections, past what is still on the way. */
void murmur_once(void) {
    static int turns;
    int rank = turns++ % world.size, bursts = draw(1000) == 0;
    for (int count = bursts ? 400 : 1 + draw(2); count > 0; count--) {
        int bytes = bursts ? 1000 : draw(100) ? BYTES_MIN + (int)draw(200) : draw_size();
        post_send_of(bytes < bytes_max ? bytes : bytes_max, draw(2000) == 0, rank, 0);
        test_sends();
    }
    test_receives();
    while (take_arrival()) continue;
    usleep(5000);
}

/* All send to the last rank, which takes about a third of that. */
void crowd_once(void) {
    enum { TAKEN = 12 };
    int last = world.size - 1;
    for (int sent = 0; world.rank != last && sent * last < 3 * TAKEN; sent++) post_send_of(BYTES_MIN + draw(200), 0, last, 0);
    test_sends();
    test_receives();
    for (int taken = 0; taken < TAKEN && take_arrival(); taken++) continue;
    usleep(5000);
}

/* Blocking calls between pairs. A receive from any source fails once a member has died, so nobody
 * waits for a partner that has given the step up. */
int play_ping_pong(int passes_notes) {
    MPI_Comm lane;
    int partner = world.rank ^ (1 + mix(world.step) % 3), is_well = 1;
    if (!succeeded("Comm_dup", MPI_Comm_dup(MPI_COMM_WORLD, &lane))) return 0;
    int strokes = partner >= world.size ? 0 : world.domains[partner] == world.domains[world.rank] ? 60 : 4;
    for (int stroke = 0; stroke < strokes && is_well; stroke++) {
        if (stroke % 2 == (world.rank < partner)) {
            int bytes = draw_size();
            if (passes_notes && stroke < 2) leave_a_note("message");
            struct head *payload = compose(world.step, partner, bytes, 0, 0);
            /* A large one is buffered, so that a partner that never receives cannot hold this client. */
            int code = (bytes <= 4096 ? MPI_Send : MPI_Bsend)(payload, bytes, MPI_BYTE, partner, payload->tag, lane);
            record("%s %d %d", bytes <= 4096 ? "sent" : "buffered", payload->tag, class_of(code));
            is_well = succeeded("Send", code);
            free(payload);
        } else {
            MPI_Status status;
            is_well = succeeded("Recv", MPI_Recv(scratch, bytes_max, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, lane, &status));
            if (is_well) record_receipt(world.step, receives_posted++, world.step, &status, scratch);
            if (is_well && passes_notes && stroke < 2) read_a_note("message", world.clients[partner]);
        }
    }
    MPI_Comm_free(&lane);
    return is_well;
}

/* Every other byte of a buffer, or all of them. */
static MPI_Datatype draw_layout(int bytes, int *stride) {
    MPI_Datatype layout;
    *stride = draw(3) ? 1 : 2;
    MPI_Type_vector(bytes, 1, *stride, MPI_BYTE, &layout);
    MPI_Type_commit(&layout);
    return layout;
}

/* Round a ring, with named sources and blocking waits. Only for jobs in which nobody dies. */
void exchange_halos(void) {
    int next = (world.rank + 1) % world.size, previous = (world.rank + world.size - 1) % world.size;
    char *out = malloc(2 * bytes_max), *in = malloc(2 * bytes_max);
    MPI_Comm lane;
    MPI_Comm_dup(MPI_COMM_WORLD, &lane);
    for (int round = 0; round < 3; round++) {
        int bytes = draw(4) ? draw_size() : BYTES_MIN + (int)draw(bytes_max - BYTES_MIN), out_stride, in_stride;
        struct head *payload = compose(world.step, next, bytes, 0, 0);
        MPI_Datatype out_layout = draw_layout(bytes, &out_stride);
        for (int at = 0; at < bytes; at++) out[at * out_stride] = ((char *)payload)[at];
        MPI_Request requests[2];
        MPI_Status statuses[2];
        MPI_Isend(out, 1, out_layout, next, payload->tag, lane, &requests[0]);
        int room = bytes_max, count;
        if (draw(2)) {
            MPI_Probe(previous, MPI_ANY_TAG, lane, &statuses[1]);
            MPI_Get_count(&statuses[1], MPI_BYTE, &room);
        }
        MPI_Datatype in_layout = draw_layout(room, &in_stride);
        MPI_Irecv(in, 1, in_layout, previous, MPI_ANY_TAG, lane, &requests[1]);
        record("sent %d %d", payload->tag, class_of(MPI_Waitall(2, requests, statuses)));
        memset(out, 0, bytes * out_stride);
        MPI_Get_count(&statuses[1], MPI_BYTE, &count);
        for (int at = 0; at < count; at++) ((char *)scratch)[at] = in[at * in_stride];
        record_receipt(world.step, receives_posted++, world.step, &statuses[1], scratch);
        MPI_Type_free(&out_layout);
        MPI_Type_free(&in_layout);
        free(payload);
    }
    MPI_Comm_free(&lane);
    free(out);
    free(in);
}

static pthread_t second_thread;
static MPI_Comm second_lane;
static _Atomic int second_thread_ends;

/* Only for a world that never changes. */
static void *pass_round_the_ring(void *unused) {
    int rank = world.rank, size = world.size, ends = 0, code = MPI_SUCCESS;
    struct head *in = malloc(bytes_max);
    for (long round = 0; !ends && code == MPI_SUCCESS; round++, usleep(2000)) {
        MPI_Status status;
        int bytes = draw_size(), next = (rank + 1) % size;
        struct head *out = compose(-1, next, bytes, 0, 0);
        code = MPI_Sendrecv(out, bytes, MPI_BYTE, next, out->tag, in, bytes_max, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG,
                            second_lane, &status);
        if (succeeded("Sendrecv", code)) record_receipt(-1, round, 1, &status, in);
        free(out);
        if (round % 16 || code != MPI_SUCCESS) continue;
        ends = second_thread_ends;
        code = MPI_Allreduce(MPI_IN_PLACE, &ends, 1, MPI_INT, MPI_LAND, second_lane);
    }
    return unused;
}

void start_second_thread(void) {
    MPI_Comm_dup(MPI_COMM_WORLD, &second_lane);
    pthread_create(&second_thread, NULL, pass_round_the_ring, NULL);
}

void join_second_thread(void) {
    second_thread_ends = 1;
    pthread_join(second_thread, NULL);
}

/* Each client sends all a last message, and receives until it has everybody's. */
void finish_messages(void) {
    for (int rank = 0; test_partitioned(INT_MAX) | test_sends() || rank < world.size || lasts_received < world.size;
         usleep(1000)) {
        while (rank < world.size && post_send(rank, 1)) rank++;
        test_receives();
        while (take_arrival()) continue;
    }
    for (struct receive *receive = receives; receive < receives + RECEIVES; receive++) {
        if (receive->request != MPI_REQUEST_NULL) MPI_Cancel(&receive->request);
        while (receive->request != MPI_REQUEST_NULL) test_receives();
    }
    collect_returns();
}

/* A leaver exits inside a call, and cannot ask what its open receives matched. Their buffers tell. */
void record_open_receives(void) {
    for (struct receive *receive = receives; receive < receives + RECEIVES; receive++)
        if (receive->payload && receive->request != MPI_REQUEST_NULL)
            record("held %d %ld %u", receive->payload->tag, receive->order,
                   digest(receive->payload, receive->payload->bytes));
}
