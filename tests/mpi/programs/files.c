/* Corners of MPI-IO, for three ranks that do not share a cache. */
#include "cases.h"
#include <unistd.h>

static MPI_File open_new(void) {
    MPI_File file;
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(WORLD, "corner", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
    return file;
}

static MPI_Offset length_of(MPI_File file) {
    MPI_Offset length;
    MPI_File_get_size(file, &length);
    return length;
}

static void every_rank_sees_a_new_size(void) {
    MPI_File file = open_new();
    char bytes[100] = "";
    MPI_Status status;
    for (int length = 90, count; length > 0; length -= 30) {
        MPI_File_set_size(file, length);
        CHECK(length_of(file) == length);
        MPI_File_read_at(file, 0, bytes, sizeof bytes, MPI_CHAR, &status);
        MPI_Get_count(&status, MPI_CHAR, &count);
        CHECK(count == length);
    }
    MPI_File_preallocate(file, 200);
    CHECK(length_of(file) == 200);
    MPI_File_close(&file);
}

static void the_end_follows_other_ranks_writes(void) {
    MPI_File file = open_new();
    for (int round = 0; round < 2 * size; round++) {
        MPI_Offset end;
        if (rank == round % size) MPI_File_write_at(file, round, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE);
        MPI_Barrier(WORLD);
        CHECK(length_of(file) == round + 1);
        MPI_File_seek(file, 0, MPI_SEEK_END), MPI_File_get_position(file, &end);
        CHECK(end == round + 1);
        MPI_Barrier(WORLD);
    }
    MPI_File_close(&file);
}

/* Other ranks do the writing in a collective call, and that must not show. */
static void a_rank_reads_its_own_collective_write(void) {
    enum { COUNT = 1 << 18 };
    static int written[COUNT], back[COUNT];
    MPI_File file = open_new();
    MPI_Datatype every_third;
    MPI_Type_create_resized(MPI_INT, 0, size * sizeof(int), &every_third), MPI_Type_commit(&every_third);
    MPI_File_set_view(file, rank * sizeof(int), MPI_INT, every_third, "native", MPI_INFO_NULL);
    for (int round = 1; round < 7; round++) {
        for (int at = 0; at < COUNT; at++) written[at] = (at * size + rank) * round + 1;
        if (round % 2) MPI_File_write_at(file, 0, &(int){-1}, 1, MPI_INT, MPI_STATUS_IGNORE);
        MPI_File_write_at_all(file, 0, written, COUNT, MPI_INT, MPI_STATUS_IGNORE);
        MPI_File_read_at(file, 0, back, COUNT, MPI_INT, MPI_STATUS_IGNORE);
        CHECK(!memcmp(written, back, sizeof back));
    }
    MPI_File_close(&file), MPI_Type_free(&every_third);
}

/* Each rank has the page in its cache, and must neither read it stale nor write it back whole. */
static void neighbouring_bytes_do_not_undo_each_other(void) {
    char page[4096] = "";
    MPI_File file = open_new();
    if (rank == 0) MPI_File_write_at(file, 0, page, sizeof page, MPI_CHAR, MPI_STATUS_IGNORE);
    for (char round = 0; round < 20; round++) {
        MPI_File_sync(file), MPI_Barrier(WORLD), MPI_File_sync(file);
        MPI_File_read_at(file, 0, page, sizeof page, MPI_CHAR, MPI_STATUS_IGNORE);
        for (int other = 0; other < size; other++) CHECK(page[other] == round);
        MPI_Barrier(WORLD);
        MPI_File_write_at(file, rank, &(char){round + 1}, 1, MPI_CHAR, MPI_STATUS_IGNORE);
    }
    MPI_File_close(&file);
}

static void a_rank_may_see_nothing_of_a_file(void) {
    static int values[1000];
    MPI_File file = open_new();
    MPI_Datatype tile;
    MPI_Type_vector(rank ? 1000 : 0, 1, 2, MPI_INT, &tile), MPI_Type_commit(&tile);
    MPI_File_set_view(file, rank * sizeof(int), MPI_INT, tile, "native", MPI_INFO_NULL);
    MPI_File_write_all(file, values, rank ? 1000 : 0, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_sync(file), MPI_Barrier(WORLD), MPI_File_sync(file);
    CHECK(length_of(file) == 2001 * sizeof(int));
    MPI_File_close(&file), MPI_Type_free(&tile);
}

static void a_short_read_counts_its_elements(void) {
    for (const char **form = (const char *[]){"native", "external32", NULL}; *form; form++) {
        int values[4] = {1, 2, 3}, back[4] = {0, 0, 0, 9}, count;
        MPI_File file = open_new();
        MPI_Datatype pair;
        MPI_Status status;
        MPI_Type_contiguous(2, MPI_INT, &pair), MPI_Type_commit(&pair);
        MPI_File_set_view(file, 0, MPI_INT, MPI_INT, *form, MPI_INFO_NULL);
        if (rank == 0) MPI_File_write_at(file, 0, values, 3, MPI_INT, MPI_STATUS_IGNORE);
        MPI_File_sync(file), MPI_Barrier(WORLD), MPI_File_sync(file);
        MPI_File_read_at(file, 0, back, 2, pair, &status);
        MPI_Get_elements(&status, pair, &count);
        CHECK(count == 3 && back[2] == 3 && back[3] == 9);
        MPI_File_close(&file), MPI_Type_free(&pair);
    }
}

/* Runs of `run` words, dealt to the ranks in turn. The file ends inside one. A hole follows each turn, or as
   many of them as HOLES_MAX allows, since each costs a write. */
#ifndef HOLES_MAX
#define HOLES_MAX COUNT
#endif
static void interleaved_ranks_read_what_they_wrote_up_to_the_end(void) {
    enum { COUNT = 1 << 18 };
    static int written[COUNT], back[COUNT];
    for (int run = 1; run < 30000; run = 13 * run + 2) {
        MPI_File file = open_new();
        MPI_Datatype block, tile;
        MPI_Status status;
        int turn = size * run, turns = (COUNT / run + HOLES_MAX - 1) / HOLES_MAX, period = turns * turn + 1;
        int own = COUNT - 1000 * rank, end = COUNT * size / 2 + run / 2, count, expected = 0;
        MPI_Type_vector(turns, run, turn, MPI_INT, &block), MPI_Type_create_resized(block, 0, period * sizeof(int), &tile);
        MPI_Type_commit(&tile);
        for (int at = 0; at < COUNT; at++)
            written[at] = at / run * turn + at / run / turns + rank * run + at % run, back[at] = -1;
        if (rank == 0) MPI_File_write_at(file, (period - 1) * sizeof(int), &(int){77}, 1, MPI_INT, MPI_STATUS_IGNORE);
        MPI_File_set_view(file, rank * run * sizeof(int), MPI_INT, tile, "native", MPI_INFO_NULL);
        MPI_File_write_at_all(file, 0, written, own, MPI_INT, MPI_STATUS_IGNORE);
        MPI_File_set_size(file, end * sizeof(int));
        MPI_File_read_at_all(file, 0, back, own, MPI_INT, &status);
        MPI_Get_count(&status, MPI_INT, &count);
        while (written[expected] < end) expected++;
        CHECK(count == expected && !memcmp(written, back, count * sizeof(int)) && back[count] == -1);
        MPI_File_set_view(file, 0, MPI_INT, MPI_INT, "native", MPI_INFO_NULL);
        MPI_File_read_at(file, 0, back, period, MPI_INT, MPI_STATUS_IGNORE);
        for (int at = 0; at < period; at++) CHECK(back[at] == (at == period - 1 ? 77 : at));
        MPI_File_close(&file), MPI_Type_free(&tile), MPI_Type_free(&block);
    }
}

static void a_new_view_resets_the_shared_pointer_whoever_moved_it(void) {
    MPI_File file = open_new();
    for (int round = 0; round <= size; round++) {
        if (rank == round) MPI_File_write_shared(file, "abc", 3, MPI_CHAR, MPI_STATUS_IGNORE);
        MPI_File_set_view(file, 0, MPI_CHAR, MPI_CHAR, "native", MPI_INFO_NULL);
    }
    CHECK(length_of(file) == 3);
    MPI_File_close(&file);
}

/* The last rank is late for each new view, and the first is the one to look. */
static void a_new_view_comes_after_every_ranks_writes_under_the_old(void) {
    MPI_File file = open_new();
    for (char round = 1, back = 0; round < 7; round++) {
        MPI_Offset position = 0;
        if (rank == size - 1) usleep(20000), MPI_File_write_shared(file, &round, 1, MPI_CHAR, MPI_STATUS_IGNORE);
        MPI_File_set_view(file, 0, MPI_CHAR, MPI_CHAR, "native", MPI_INFO_NULL);
        if (rank == 0 && round % 2) MPI_File_get_position_shared(file, &position);
        if (rank == 0) MPI_File_read_at(file, 0, &back, 1, MPI_CHAR, MPI_STATUS_IGNORE);
        CHECK(position == 0 && (rank > 0 || back == round));
        MPI_Barrier(WORLD);
    }
    MPI_File_close(&file);
}

/* A server may give each of these files the same inode number. */
static void a_new_file_is_not_taken_for_the_last_of_its_name(void) {
    for (int round = 1; round <= 8; round++) {
        MPI_File file = open_new();
        int back = 0;
        if (rank == 0) MPI_File_write_at(file, 0, &round, 1, MPI_INT, MPI_STATUS_IGNORE);
        MPI_File_sync(file), MPI_Barrier(WORLD), MPI_File_sync(file);
        MPI_File_read_at(file, 0, &back, 1, MPI_INT, MPI_STATUS_IGNORE);
        CHECK(back == round);
        MPI_File_close(&file);
    }
}

/* Every fourth word is nobody's, and the file is opened for writing only. */
static void a_collective_write_leaves_its_holes_as_they_were(void) {
    enum { COUNT = 5000 };
    static int written[COUNT], back[4 * COUNT];
    MPI_File file = open_new(), writer;
    MPI_Datatype tile;
    MPI_Type_create_resized(MPI_INT, 0, 4 * sizeof(int), &tile), MPI_Type_commit(&tile);
    for (int at = 0; at < 4 * COUNT; at++) back[at] = -at, written[at / 4] = at / 4 * 4 + rank;
    if (rank == size - 1) MPI_File_write_at(file, 0, back, 2 * COUNT, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_open(WORLD, "corner", MPI_MODE_WRONLY, MPI_INFO_NULL, &writer);
    MPI_File_set_view(writer, rank * sizeof(int), MPI_INT, tile, "native", MPI_INFO_NULL);
    MPI_File_write_at_all(writer, 0, written, rank < 3 ? COUNT : 0, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_close(&writer), MPI_Type_free(&tile);
    CHECK(length_of(file) == (4 * COUNT - 1) * sizeof(int));
    MPI_File_read_at(file, 0, back, 4 * COUNT - 1, MPI_INT, MPI_STATUS_IGNORE);
    for (int at = 0; at < 4 * COUNT - 1; at++) CHECK(back[at] == (at % 4 < 3 ? at : at < 2 * COUNT ? -at : 0));
    MPI_File_close(&file);
}

int main(int count, char **words) {
    const Case cases[] = {
        CASE(every_rank_sees_a_new_size),
        CASE(the_end_follows_other_ranks_writes),
        CASE(a_rank_reads_its_own_collective_write),
        CASE(neighbouring_bytes_do_not_undo_each_other),
        CASE(a_rank_may_see_nothing_of_a_file),
        CASE(a_short_read_counts_its_elements),
        CASE(interleaved_ranks_read_what_they_wrote_up_to_the_end),
        CASE(a_new_view_resets_the_shared_pointer_whoever_moved_it),
        CASE(a_new_view_comes_after_every_ranks_writes_under_the_old),
        CASE(a_new_file_is_not_taken_for_the_last_of_its_name),
        CASE(a_collective_write_leaves_its_holes_as_they_were),
        {0}};
    return run_cases(count, words, cases);
}
