/* Each step opens a file, adds a record and closes it. The control does that without MPI-IO. */
#include "case.h"

int main(int count, char **arguments) {
    begin();
    char name[20];
    sprintf(name, "out%d", rank);
    if (rank == 0) puts("ready");
    for (int stop = 0; !stop; MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD)) {
        if (atoi(arguments[1])) {
            int file = open(name, O_CREAT | O_WRONLY, 0644);
            write(file, &rank, sizeof rank), close(file);
        } else {
            MPI_File file;
            MPI_File_open(MPI_COMM_SELF, name, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
            MPI_File_write(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE), MPI_File_close(&file);
        }
        stop = !access("stop", F_OK);
    }
    return end(1, "");
}
