/* An MPI program that judges nothing: it writes down what it asked for and what it was told. */
#ifndef CLIENT_H
#define CLIENT_H

#include <mpi.h>
#include <stddef.h>
#include <stdint.h>

#define RANKS_MAX 256

/* The world as of the last barrier. Clients are numbered by the order in which they made their logs. */
struct world {
    int step, rank, size;
    /* What FOLDER/scene named as this step began, or 0. */
    int scene;
    int clients[RANKS_MAX];
    /* The first letter of each rank's host name. */
    int domains[RANKS_MAX];
};

extern struct world world;
extern int me;

/* main.c */
/* Says whether FOLDER/NAME exists. */
int is_told(const char *name);

/* log.c */
void open_log(const char *folder);
void record(const char *format, ...) __attribute__((format(printf, 1, 2)));
int class_of(int code);
/* Records an error, and says whether there was none. */
int succeeded(const char *call, int code);
/* Records `errno` unless all is well. */
void require(int is_well, const char *call);
double now(void);
/* Differs when a rollback makes a client do the same again, so that what is left of the first time shows. */
uint32_t salt(void);
uint64_t mix(uint64_t value);
/* The client's own random number below `bound`. */
unsigned draw(unsigned bound);
void fill(void *bytes, size_t length, uint64_t seed);
uint32_t digest(const void *bytes, size_t length);

/* messages.c */
/* The first bytes of each payload. */
struct head {
    int tag;
    unsigned bytes : 31, is_last : 1;
};

int draw_size(void);
/* Makes a payload, and records its posting. */
struct head *compose(int lane, int rank, int bytes, int synchronous, int is_last);
void record_receipt(int lane, long order, int step, const MPI_Status *status, const struct head *payload);
void start_messages(int bytes_max, int collects_returns);
void exchange_until(MPI_Request *request, int *code);
void exchange_once(void);
void send_after_a_silence(void);
void send_buffered_to_all(void);
void send_a_backlog(void);
void murmur_once(void);
void crowd_once(void);
int play_ping_pong(int passes_notes);
void exchange_halos(void);
void start_second_thread(void);
void join_second_thread(void);
void finish_messages(void);
void record_open_receives(void);

/* partitions.c */
void post_partitioned(int reach);
int test_partitioned(int step);

/* collectives.c */
int call_collectives(void);
void call_collectives_in_parts(void);
void give_one_way(int kind);
void open_window(void);
void take_a_ticket(void);
void close_window(void);
void spawn_children(const char *program, const char *folder);
void be_a_child(MPI_Comm parent);

/* streams.c */
void open_streams(void);
void write_streams(void);
void read_input(void);
void write_baton(void);
void read_baton(void);
void read_archives(void);

/* notes.c */
void leave_a_note(const char *occasion);
void read_a_note(const char *occasion, int writer);
void post_a_task(void);
void claim_the_task(int is_its_maker);

/* forcing.c */
void renew_the_forcing(void);
void read_the_forcing(void);

/* ties.c */
void tie_pairs(void);
void count_together(void);

/* trees.c */
void change_a_tree(const char *folder, int is_temporary);

/* process.c */
void read_clocks(void);
void churn_memory(void);
void try_the_disk(void);
void identify_files(void);
void rewrite_temporary_file(void);

#endif
