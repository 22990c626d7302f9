// Each rank makes a temporary file once `cues/make` exists, and removes it once `cues/remove` does. Rank 0 has a lock meanwhile.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/file.h>
#include <unistd.h>

static void await(const char *cue) {
    while (access(cue, F_OK)) usleep(100000);
    MPI_Barrier(MPI_COMM_WORLD);
}

static void say(const char *word) {
    puts(word);
    fflush(stdout);
}

int main(void) {
    const char *name = "/tmp/scratch";
    MPI_Init(NULL, NULL);
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    await("cues/make");
    int lock = open("lock", O_RDWR);
    if (rank == 0 && flock(lock, LOCK_SH)) return 1;
    if (access(name, F_OK) == 0) return 1;
    int file = creat(name, 0600);
    if (file < 0 || write(file, "spill", 5) != 5 || close(file)) return 1;
    say("made");
    await("cues/remove");
    if (unlink(name) || close(lock)) return 1;
    say("removed");
    await("cues/end");
    return MPI_Finalize();
}
