/* Partitioned messages, on a lane of their own. A receive starts up to three steps after its send, and ends in a
 * later step still, so a rank that leaves or dies has some in each state. */
#include <limits.h>
#include <stdlib.h>

#include "client.h"

#define LANE -2
#define PARTS 4

static struct transfer {
    struct transfer *next;
    MPI_Request request;
    struct head *payload;
    /* A receive starts in step `due`. The rest is as of its making. */
    int is_send, is_started, due, step, tag, sender;
} *transfers;

static struct transfer *add(struct transfer made) {
    made.next = transfers;
    transfers = malloc(sizeof made);
    *transfers = made;
    return transfers;
}

/* To the next `reach` ranks. Only for a step in which nobody dies and no send times out: every receive must be met. */
void post_partitioned(int reach) {
    struct head *payloads[RANKS_MAX] = {0}, out[RANKS_MAX] = {0}, in[RANKS_MAX];
    MPI_Comm lane;
    MPI_Comm_dup(MPI_COMM_WORLD, &lane);
    for (int ahead = 1; ahead <= reach; ahead++) {
        int rank = (world.rank + ahead) % world.size;
        payloads[rank] = compose(LANE, rank, draw_size() / PARTS * PARTS, 0, 0);
        out[rank] = *payloads[rank];
    }
    MPI_Alltoall(out, sizeof *out, MPI_BYTE, in, sizeof *in, MPI_BYTE, lane);
    for (int rank = 0; rank < world.size; rank++) {
        if (payloads[rank]) {
            struct transfer *send = add((struct transfer){.payload = payloads[rank], .is_send = 1, .is_started = 1});
            send->tag = out[rank].tag;
            MPI_Psend_init(send->payload, PARTS, out[rank].bytes / PARTS, MPI_BYTE, rank, send->tag, lane,
                           MPI_INFO_NULL, &send->request);
            MPI_Start(&send->request);
            for (int part = 0, first = draw(PARTS); part < PARTS; part++) MPI_Pready((first + part) % PARTS, send->request);
        }
        if (in[rank].bytes) {
            struct transfer *receive = add((struct transfer){.payload = malloc(in[rank].bytes), .tag = in[rank].tag});
            receive->step = world.step, receive->due = world.step + draw(4), receive->sender = world.clients[rank];
            MPI_Precv_init(receive->payload, 2, in[rank].bytes / 2, MPI_BYTE, rank, receive->tag, lane, MPI_INFO_NULL,
                           &receive->request);
        }
    }
    MPI_Comm_free(&lane);
}

/* Says whether it has ended. */
static int test(struct transfer *it) {
    MPI_Status status;
    int done = 0, code = MPI_Test(&it->request, &done, &status);
    if (!done && code == MPI_SUCCESS) return 0;
    if (it->is_send) record("sent %d %d", it->tag, class_of(code));
    else if (code == MPI_SUCCESS) record_receipt(LANE, it->step, it->step, &status, it->payload);
    else record("unreceived %ld %d %d", LONG_MAX, it->sender, class_of(code));
    MPI_Request_free(&it->request);
    return 1;
}

/* Receives as in that step. Says whether any transfer is still open. */
int test_partitioned(int step) {
    for (struct transfer **link = &transfers, *it; (it = *link);) {
        if (!it->is_started && step >= it->due) {
            record("awaiting %d", it->tag);
            MPI_Start(&it->request);
            it->is_started = 1;
        }
        if ((it->is_send || step > it->due) && test(it)) {
            *link = it->next;
            free(it->payload);
            free(it);
        } else {
            link = &it->next;
        }
    }
    return transfers != NULL;
}
