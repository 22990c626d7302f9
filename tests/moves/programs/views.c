/* views SEED
 *
 * A host's ranks hold files in random ways, and most of the files lose their names. In each phase every writer changes
 * each file, and every view must show that. A line on standard input begins the next phase. */
#include "check.h"
#include <fcntl.h>
#include <sys/mman.h>

enum { FILES = 16, RANKS = 3, PAGE = 4096 };
enum way { WRITES = 1, READS = 2, MAPS = 4, WAYS = 8 };

struct file {
    int ways[RANKS], writer, reader;
    volatile char *view;
};

static void hold(struct file *file, const char *name, int rank) {
    if (rank == 0) {
        int made = open(name, O_WRONLY | O_CREAT, 0644);
        CHECK(made >= 0 && !ftruncate(made, RANKS * PAGE) && !close(made));
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (file->ways[rank] & WRITES) CHECK((file->writer = open(name, rank % 2 ? O_WRONLY : O_RDWR)) >= 0);
    if (file->ways[rank] & READS) CHECK((file->reader = open(name, O_RDONLY)) >= 0);
    if (file->ways[rank] & MAPS) {
        int mapped = open(name, O_RDONLY);
        file->view = mmap(NULL, RANKS * PAGE, PROT_READ, MAP_SHARED, mapped, 0);
        CHECK(file->view != MAP_FAILED && !close(mapped));
    }
    MPI_Barrier(MPI_COMM_WORLD);
}

static void use(struct file *file, char phase, int rank) {
    if (file->ways[rank] & WRITES) CHECK(pwrite(file->writer, &phase, 1, rank * PAGE + phase) == 1);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int writer = 0; writer < RANKS; writer++)
        for (char earlier = 1, found; earlier <= phase; earlier++) {
            int place = writer * PAGE + earlier, expected = file->ways[writer] & WRITES ? earlier : 0;
            if (file->ways[rank] & READS) CHECK(pread(file->reader, &found, 1, place) == 1 && found == expected);
            if (file->ways[rank] & MAPS) CHECK(file->view[place] == expected);
        }
}

int main(int count, char **arguments) {
    struct file files[FILES];
    int rank, goes_on = 1;
    unsigned seed = atoi(arguments[1]);
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int at = 0; at < FILES; at++) {
        char name[64];
        int is_temporary = rand_r(&seed) % 2, keeps_name = rand_r(&seed) % 4 == 0;
        for (int holder = 0; holder < RANKS; holder++) files[at].ways[holder] = rand_r(&seed) % WAYS;
        snprintf(name, sizeof name, "%s/file-%s-%d", is_temporary ? "/tmp" : ".", arguments[1], at);
        hold(&files[at], name, rank);
        if (rank == 0 && !keeps_name) CHECK(!unlink(name));
    }
    for (char phase = 1; goes_on; phase++) {
        for (int at = 0; at < FILES; at++) use(&files[at], phase, rank);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) printf("phase %d\n", phase), fflush(stdout), goes_on = getchar() == '\n';
        MPI_Bcast(&goes_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
