/* Opens each of its arguments, and reads the last once the file `end` exists. */
#include "case.h"

int main(int count, char **arguments) {
    FILE *file = NULL;
    long bytes = 0;
    begin();
    for (int at = 1; at < count; at++)
        if (!(file = fopen(arguments[at], "r"))) return 1;
    puts("running");
    for (; access("end", F_OK); usleep(20000)) MPI_Barrier(MPI_COMM_WORLD);
    while (getc(file) != EOF) bytes++;
    printf("%ld bytes\n", bytes);
    return end(1, "");
}
