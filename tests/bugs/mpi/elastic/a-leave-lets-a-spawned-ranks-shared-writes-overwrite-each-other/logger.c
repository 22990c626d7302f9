#include "case.h"

static void log_on(MPI_File file, MPI_Comm family) {
    FILE *confirmed = fopen("confirmed", "w");
    MPI_Request end;
    MPI_Irecv(NULL, 0, MPI_INT, 1, 0, family, &end);
    for (int number = 0, is_over = 0; !is_over; number++) {
        char record[16];
        int length = sprintf(record, "%07d\n", number);
        if (MPI_File_write_shared(file, record, length, MPI_CHAR, MPI_STATUS_IGNORE)) puts("failed");
        else fputs(record, confirmed);
        if (number == 20) puts("ready");
        usleep(500);
        MPI_Test(&end, &is_over, MPI_STATUS_IGNORE);
    }
    fclose(confirmed);
}

int main(int argc, char **argv) {
    MPI_Comm others, family;
    MPI_File file;
    begin();
    MPI_Comm_get_parent(&others);
    int is_child = others != MPI_COMM_NULL;
    if (!is_child) MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &others, MPI_ERRCODES_IGNORE);
    MPI_Intercomm_merge(others, is_child, &family);
    MPI_File_open(family, "log", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    if (is_child) log_on(file, family);
    for (int left = 20; !is_child && left; left -= size < 3) {
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &size);
        usleep(50000);
    }
    if (rank == 1) MPI_Send(NULL, 0, MPI_INT, 3, 0, family);
    MPI_File_close(&file);
    MPI_Finalize();
}
