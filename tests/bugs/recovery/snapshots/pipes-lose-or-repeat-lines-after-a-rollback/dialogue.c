/* Answers each line of its input, with the time. With an argument it does so after MPI_Finalize, when no snapshot can be taken. */
#include "case.h"
#include <time.h>

int main(int count, char **words) {
    char line[80];
    begin();
    if (rank == 0) puts("started");
    if (rank == 0 && count > 1) fgets(line, sizeof line, stdin);
    if (count > 1) MPI_Finalize();
    for (struct timespec now; rank == 0 && fgets(line, sizeof line, stdin);) {
        clock_gettime(CLOCK_REALTIME, &now);
        printf("at %ld.%09ld: %s", now.tv_sec, now.tv_nsec, line);
    }
    return count > 1 ? 0 : MPI_Finalize();
}
