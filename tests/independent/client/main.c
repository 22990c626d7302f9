/* client FOLDER BYTES_MAX [hand-over] [collect] [ping-pong] [halo] [parts] [thread] [window] [spawn] [baton] [notes]
 *        [trees] [forcing] [ties] [steer]
 *
 * Logs to FOLDER, and steps until the file FOLDER/order says how to end, or SIGUSR2 says to finish. A step that meets
 * an error is given up, and the next barrier begins a new one. */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "causeway.h"
#include "client.h"

/* The scenes before these are the kinds of collective call that only give. */
enum { SILENCE_SCENE = 6, BUFFERED_SCENE, BACKLOG_SCENE, CROWD_SCENE };
#define EARLY_SENDS_ROOM (4 << 20)

struct world world;
static char **words;
static volatile sig_atomic_t signals, is_to_finish;

static int has(const char *option) {
    for (char **word = words; *word; word++)
        if (!strcmp(*word, option)) return 1;
    return 0;
}

int is_told(const char *name) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", words[1], name);
    return !access(path, F_OK);
}

static int named_scene(void) {
    char name[16];
    for (int scene = 1; scene <= CROWD_SCENE && is_told("scene"); scene++) {
        sprintf(name, "scene/%d", scene);
        if (is_told(name)) return scene;
    }
    return 0;
}

static void count_signal(int number) { signals += number == SIGUSR1; }

static void finish_soon(int number) { is_to_finish = 1; }

static void record_exit(void) {
    record_open_receives();
    record("exit %d", signals);
}

/* Says whether all are to finish. Any other order is for the last rank alone. */
static int obey_order(void) {
    char path[4096], order[32] = "";
    if (is_to_finish) return 1;
    snprintf(path, sizeof path, "%s/order", words[1]);
    FILE *file = fopen(path, "r");
    if (!file) return 0;
    int is_last = fscanf(file, "%31s", order) == 1 && world.rank == world.size - 1;
    fclose(file);
    if (!strcmp(order, "finish")) return 1;
    if (!is_last || unlink(path)) return 0;
    record("obeying %s", order);
    if (!strcmp(order, "abort")) MPI_Abort(MPI_COMM_WORLD, 7);
    if (!strcmp(order, "crash")) raise(SIGSEGV);
    if (!strcmp(order, "kill")) raise(SIGKILL);
    _exit(strcmp(order, "vanish") ? 9 : 0);
}

static void hand_over(void) {
    int is_joiner, is_pending = 0, new_size, new_ranks[RANKS_MAX], adopted = 0, rank;
    causeway_is_joiner(&is_joiner);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (!succeeded("pending", causeway_pending(&is_pending, &new_size, new_ranks)) || !is_pending) return;
    if (!succeeded("adopt", causeway_adopt(&adopted)) || !adopted) return;
    int foretold = is_joiner ? rank : new_ranks[rank], size;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    record("adopted %d %d %d %d", foretold, new_size, rank, size);
}

/* Passes the barrier, and learns who is in the world and whether to finish. */
static int meet(int *finishes) {
    struct {
        int client, domain, step, finishes, scene;
    } mine, all[RANKS_MAX];
    int epoch;
    char host[MPI_MAX_PROCESSOR_NAME];
    double entered = now();
    if (has("hand-over")) hand_over();
    if (!succeeded("Barrier", MPI_Barrier(MPI_COMM_WORLD))) return 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &world.rank);
    MPI_Comm_size(MPI_COMM_WORLD, &world.size);
    causeway_epoch(MPI_COMM_WORLD, &epoch);
    record("barrier %d %d %d %.6f %d %.6f", epoch, world.rank, world.size, entered, getpid(), MPI_Wtime());

    /* Every pass counts, also one that is given up, so that no two steps share a number. */
    causeway_node(host, &(int){0});
    mine.client = me, mine.domain = host[0], mine.step = ++world.step, mine.finishes = obey_order();
    mine.scene = named_scene();
    if (!succeeded("Allgather", MPI_Allgather(&mine, 5, MPI_INT, all, 5, MPI_INT, MPI_COMM_WORLD))) return 0;
    world.scene = all[0].scene;
    char list[RANKS_MAX * 8];
    for (int rank = 0, length = 0; rank < world.size; rank++) {
        world.clients[rank] = all[rank].client;
        world.domains[rank] = all[rank].domain;
        if (all[rank].step > world.step) world.step = all[rank].step;
        *finishes |= all[rank].finishes;
        length += sprintf(list + length, " %d", all[rank].client);
    }
    record("world %d %d %d%s", world.step, epoch, world.rank, list);
    return 1;
}

/* While FOLDER/NAME exists no collective call begins, and so none can keep sends out of a cut, or make a rank wait. */
static void linger(const char *name, void (*exchange)(void)) {
    if (!is_told(name)) return;
    record("lingering");
    do exchange();
    while (is_told(name));
}

/* All wait until the scene's name is taken away, so that it begins at an instant of the driver's choice. */
static void play_scene(void) {
    record("waiting");
    while (named_scene() == world.scene) usleep(5000);
    if (world.scene == SILENCE_SCENE) send_after_a_silence();
    else if (world.scene == BUFFERED_SCENE) send_buffered_to_all();
    else if (world.scene == BACKLOG_SCENE) send_a_backlog();
    else if (world.scene != CROWD_SCENE) give_one_way(world.scene - 1);
}

static void step(void) {
    MPI_Request request;
    int passes_baton = has("baton") && world.step % 5 == 0, code;
    int passes_notes = has("notes") && world.step % 3 == 1, noter = mix(world.step + 13) % world.size;
    int races = has("notes") && world.step % 3 == 2;
    if (world.scene) play_scene();
    if (has("thread") && world.step == 1) start_second_thread();
    write_streams();
    read_input();
    read_archives();
    read_clocks();
    churn_memory();
    if (has("ties")) count_together();
    if (has("steer")) record("steered %d %d", world.step, !access("steer", F_OK));
    try_the_disk();
    rewrite_temporary_file();
    if (world.step % 4 == 1) identify_files();
    if (has("trees")) change_a_tree(getenv("TMPDIR"), 1);
    if (has("trees") && world.step % 4 == 3) change_a_tree(".", 0);
    if (has("forcing") && world.rank == noter) renew_the_forcing();
    if (passes_baton) write_baton();
    linger("linger", exchange_once);
    linger("murmur", murmur_once);
    linger("crowd", crowd_once);
    if (passes_notes && world.rank == noter) leave_a_note("barrier");
    if (races && world.rank == noter) post_a_task();
    if (!succeeded("Ibarrier", MPI_Ibarrier(MPI_COMM_WORLD, &request))) return;
    exchange_until(&request, &code);
    if (!succeeded("Ibarrier", code)) return;
    if (races) claim_the_task(world.rank == noter);
    if (passes_notes) read_a_note("barrier", world.clients[noter]);
    if (passes_baton) read_baton();
    if (has("forcing")) read_the_forcing();
    if (!call_collectives()) return;
    if (has("ping-pong") && world.step % 4 == 0 && !play_ping_pong(has("notes"))) return;
    if (has("halo") && world.step % 4 == 2) exchange_halos();
    if (has("halo")) post_partitioned(1);
    if (has("parts") && world.step % 2) call_collectives_in_parts();
    if (has("window") && world.step % 3 == 0) take_a_ticket();
    if (has("spawn") && world.step % 8 == 0) spawn_children(words[0], words[1]);
}

int main(int count, char **arguments) {
    MPI_Comm parent;
    words = arguments;
    signal(SIGUSR1, count_signal);
    signal(SIGUSR2, finish_soon);
    open_log(words[1]);
    int level;
    MPI_Init_thread(&count, &arguments, has("thread") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &level);
    atexit(record_exit);
    MPI_Comm_get_parent(&parent);
    if (parent != MPI_COMM_NULL) {
        be_a_child(parent);
    } else {
        int bytes_max = atoi(words[2]), room = 8 * (bytes_max + MPI_BSEND_OVERHEAD) + EARLY_SENDS_ROOM, finishes = 0;
        MPI_Buffer_attach(malloc(room), room);
        start_messages(bytes_max, has("collect"));
        open_streams();
        if (has("window")) open_window();
        if (has("ties")) tie_pairs();
        while (!finishes)
            if (meet(&finishes) && !finishes) step();
        finish_messages();
        if (has("thread") && world.step > 1) join_second_thread();
        if (has("window")) close_window();
    }
    record("finalised %d", MPI_Finalize());
    return 0;
}
