#include <mpi.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { GUARD_BYTES = 1 << 16 };

static int status = -1;

static void report(int number) {
    if (!fork()) execl("/bin/true", "true", NULL), _exit(1);
    wait(&status);
}

int main(int argc, char **argv) {
    char *memory = mmap(NULL, GUARD_BYTES + SIGSTKSZ, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    stack_t stack = {.ss_sp = memory + GUARD_BYTES, .ss_size = SIGSTKSZ};
    mprotect(stack.ss_sp, stack.ss_size, PROT_READ | PROT_WRITE);
    sigaltstack(&stack, NULL);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = report, .sa_flags = atoi(argv[1]) ? SA_ONSTACK : 0}, NULL);
    raise(SIGUSR1);
    MPI_Init(NULL, NULL);
    MPI_Finalize();
    return status != 0;
}
