/* interleaved write|read WORDS MEGABYTES: one collective access, in which ranks take runs of WORDS 8-byte
 * words in turn. With WORDS 0 each rank has one run. It checks all that it reads, and prints the time. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int count, char **words) {
    int rank, size;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
    int writes = !strcmp(words[1], "write");
    long length = (atol(words[3]) << 20) / sizeof(long) / size, run = atol(words[2]) ? atol(words[2]) : length;
    long *data = malloc(length * sizeof(long));
    for (long at = 0; at < length; at++) data[at] = writes ? (at / run * size + rank) * run + at % run : -1;

    MPI_File file;
    MPI_Datatype block, tile;
    MPI_Type_contiguous(run, MPI_LONG, &block);
    MPI_Type_create_resized(block, 0, size * run * sizeof(long), &tile), MPI_Type_commit(&tile);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(MPI_COMM_WORLD, "interleaved.bin", writes ? MPI_MODE_CREATE | MPI_MODE_WRONLY : MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
    MPI_File_set_view(file, rank * run * sizeof(long), MPI_LONG, tile, "native", MPI_INFO_NULL);
    double began = MPI_Wtime();
    if (writes) MPI_File_write_all(file, data, length, MPI_LONG, MPI_STATUS_IGNORE);
    else MPI_File_read_all(file, data, length, MPI_LONG, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    double seconds = MPI_Wtime() - began;
    MPI_File_close(&file);

    for (long at = 0; at < length; at++)
        if (data[at] != (at / run * size + rank) * run + at % run) MPI_Abort(MPI_COMM_WORLD, 1);
    if (rank == 0) printf("interleaved: ok %.3f\n", seconds);
    return MPI_Finalize();
}
