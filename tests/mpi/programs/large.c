/* Counts that do not fit an `int`, for two ranks. Each case takes 4 to 9 GB of memory in all. */
#include "cases.h"

static const MPI_Count COUNT = (1LL << 31) + 4099;
static unsigned char *bytes;

static void fill(int seed) {
    if (!bytes) bytes = calloc(COUNT, 1);
    for (MPI_Count at = COUNT - 1; at >= 0; at -= 65521) bytes[at] = at % 101 * seed;
}

static void expect(int seed) {
    for (MPI_Count at = COUNT - 1; at >= 0; at -= 65521) CHECK(bytes[at] == (unsigned char)(at % 101 * seed));
}

static void expect_count(MPI_Status *status) {
    MPI_Count count;
    int narrow;
    MPI_Get_count_c(status, MPI_BYTE, &count), MPI_Get_count(status, MPI_BYTE, &narrow);
    CHECK(count == COUNT && narrow == MPI_UNDEFINED);
}

static void message(void) {
    MPI_Status status;
    fill(rank + 1);
    if (rank == 0) MPI_Send_c(bytes, COUNT, MPI_BYTE, 1, 0, WORLD);
    if (rank == 1) MPI_Recv_c(bytes, COUNT, MPI_BYTE, 0, 0, WORLD, &status), expect_count(&status);
    expect(1);
}

static void broadcast(void) {
    fill(rank + 1);
    MPI_Bcast_c(bytes, COUNT, MPI_BYTE, 1, WORLD);
    expect(2);
}

static void reduction(void) {
    fill(rank + 1);
    MPI_Allreduce_c(MPI_IN_PLACE, bytes, COUNT, MPI_UNSIGNED_CHAR, MPI_SUM, WORLD);
    expect(3);
}

static void window(void) {
    MPI_Win window;
    fill(rank + 1);
    MPI_Win_create_c(bytes, COUNT, 1, MPI_INFO_NULL, WORLD, &window);
    MPI_Win_fence(0, window);
    if (rank == 0) MPI_Put_c(bytes, COUNT, MPI_BYTE, 1, 0, COUNT, MPI_BYTE, window);
    MPI_Win_fence(0, window);
    expect(1);
    fill(rank + 3);
    MPI_Win_fence(0, window);
    if (rank == 0) MPI_Get_c(bytes, COUNT, MPI_BYTE, 1, 0, COUNT, MPI_BYTE, window);
    MPI_Win_fence(0, window);
    expect(4);
    MPI_Win_free(&window);
}

static void file(void) {
    MPI_File file;
    MPI_Status status;
    if (rank != 0) return;
    MPI_File_open(MPI_COMM_SELF, "large", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
    fill(1);
    MPI_File_write_at_c(file, COUNT, bytes, COUNT, MPI_BYTE, &status), expect_count(&status);
    fill(2);
    MPI_File_read_at_c(file, COUNT, bytes, COUNT, MPI_BYTE, &status), expect_count(&status);
    expect(1);
    MPI_File_close(&file);
}

int main(int count, char **words) {
    const Case cases[] = {CASE(message), CASE(broadcast), CASE(reduction), CASE(window), CASE(file), {0}};
    return run_cases(count, words, cases);
}
