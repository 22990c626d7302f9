/* Reads a history file with a buffer that is larger than it, and adds a record. The control reads just what is there. */
#include "case.h"
#include <sys/stat.h>

int main(int count, char **arguments) {
    begin();
    struct stat found = {.st_size = 12};
    if (rank == 0) {
        FILE *old = fopen("history", "w");
        fputs("one two ", old), fclose(old);
        char text[1000];
        MPI_File file;
        MPI_File_open(MPI_COMM_SELF, "history", MPI_MODE_RDWR, MPI_INFO_NULL, &file);
        MPI_File_read(file, text, atoi(arguments[1]) ? 8 : sizeof text, MPI_CHAR, MPI_STATUS_IGNORE);
        MPI_File_write(file, "new ", 4, MPI_CHAR, MPI_STATUS_IGNORE);
        MPI_File_close(&file);
        stat("history", &found);
        if (found.st_size != 12) printf("bad the file has %ld bytes, and 12 on stock MPICH\n", found.st_size);
    }
    return end(found.st_size == 12, "failed");
}
