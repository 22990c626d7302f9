#include <dlfcn.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile sig_atomic_t is_asked;

static void note(int number) { is_asked = 1; }

int main(int argc, char **argv) {
    if (!dlopen(argv[1], RTLD_NOW | RTLD_GLOBAL)) return puts(dlerror()), 2;
    MPI_Init(&argc, &argv);
    signal(SIGTERM, note);
    system("kill $PPID");
    while (!is_asked) usleep(10000);
    MPI_Finalize();
}
