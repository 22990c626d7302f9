#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <unistd.h>

enum { SIZE = 300000, LONG = 4 << 20, ROUNDS = 40 };
static char bytes[LONG];

static void expect(const char *file, const char *what, long got, long wanted) {
    if (got != wanted) printf("wrong: %s: %s gives %ld, not %ld\n", file, what, got, wanted);
}

static int make(const char *name, long size) {
    int file = open(name, O_RDWR | O_CREAT, 0644);
    expect(name, "write", write(file, memset(bytes, 'x', size), size), size);
    return file;
}

static long copy(int file, int by_range) {
    int to = open("copy", O_WRONLY | O_CREAT | O_TRUNC, 0644);
    off_t at = 0;
    while ((by_range ? copy_file_range(file, &at, to, NULL, LONG, 0) : sendfile(to, file, &at, LONG)) > 0) {}
    return close(to), at;
}

static int has_page(char *place) {
    int ends[2];
    pipe(ends);
    int has = write(ends[1], place, 1) == 1;
    return close(ends[0]), close(ends[1]), has;
}

static void check(const char *name, int file) {
    int left;
    expect(name, "sendfile", copy(file, 0), SIZE);
    expect(name, "copy_file_range", copy(file, 1), SIZE);
    for (int turn = 0; turn < 20; turn++) expect(name, "SEEK_END", lseek(file, 0, SEEK_END), SIZE);
    lseek(file, 0, SEEK_SET), ioctl(file, FIONREAD, &left);
    expect(name, "FIONREAD", left, SIZE);
}

int main(int argc, char **argv) {
    int rank, is_done = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        int mapped = make("mapped", SIZE), cut = make("cut", LONG);
        char *pages = mmap(NULL, LONG, PROT_READ, MAP_SHARED, mapped, 0);
        expect("cut", "the first copy", copy(cut, 0), LONG);
        ftruncate(cut, SIZE);
        for (int round = 0; round < ROUNDS; round++) {
            check("mapped", mapped), check("cut", cut);
            expect("mapped", "a load of the last byte", has_page(pages + SIZE - 1), 1);
            expect("mapped", "a load past the end", has_page(pages + SIZE + 4096), 0);
        }
        puts("checked");
        MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    }
    while (rank > 0 && !is_done) {
        if (rank == 1) MPI_Iprobe(0, 0, MPI_COMM_WORLD, &is_done, MPI_STATUS_IGNORE);
        int theirs;
        MPI_Sendrecv(&is_done, 1, MPI_INT, 3 - rank, 1, &theirs, 1, MPI_INT, 3 - rank, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        is_done |= theirs;
    }
    if (rank == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return MPI_Finalize();
}
