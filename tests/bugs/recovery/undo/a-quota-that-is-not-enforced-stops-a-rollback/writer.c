/* Writes to a log, before and after it waits for a file. */
#include "case.h"

int main(void) {
    begin();
    int log = creat("log", 0644);
    write(log, "1\n", 2);
    puts("ready"), fflush(stdout);
    while (access("gates/go", F_OK)) MPI_Barrier(MPI_COMM_WORLD), usleep(50000);
    return end(write(log, "2\n", 2) == 2, "the log is short");
}
