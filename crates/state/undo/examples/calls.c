/* Prints the microseconds that each kind of file call takes in the current directory: the best of five rounds.
 * Compare a plain run with one under `causeway run --snapshots 3600`. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { ROUNDS = 5, CALLS = 4000 };

#define TIME(name, ...)                                                   \
    do {                                                                  \
        double best = 1e9;                                                \
        for (int round = 0; round < ROUNDS; round++) {                    \
            double began = MPI_Wtime();                                   \
            for (int call = 0; call < CALLS; call++) { __VA_ARGS__; }     \
            double each = (MPI_Wtime() - began) / CALLS * 1e6;            \
            if (each < best) best = each;                                 \
        }                                                                 \
        printf("%s %.2f; ", name, best);                                  \
    } while (0)

int main(void) {
    static char block[4096];
    char name[32];
    struct stat status;
    int ends[2];
    MPI_Init(NULL, NULL);
    /* The first snapshot comes meanwhile. */
    sleep(2);
    int file = open("timed", O_WRONLY | O_CREAT | O_TRUNC, 0644), failures = pipe(ends);
    TIME("no file", syscall(SYS_getppid));
    TIME("stat", failures += stat("timed", &status));
    TIME("stat absent", failures += stat("STOP", &status) + 1);
    TIME("fstat", failures += fstat(file, &status));
    TIME("raw fstat of nothing", failures += syscall(SYS_fstat, -1, &status) + 1);
    TIME("access", failures += access("timed", R_OK));
    TIME("open", failures += close(open("timed", O_RDONLY)));
    TIME("write 4 KiB", failures += write(file, block, sizeof block) != sizeof block);
    TIME("pipe", failures += write(ends[1], block, 1) != read(ends[0], block, 1));
    TIME("create", sprintf(name, "new-%d-%d", round, call), failures += close(creat(name, 0644)));
    printf("failures %d\n", failures);
    MPI_Finalize();
    return failures != 0;
}
