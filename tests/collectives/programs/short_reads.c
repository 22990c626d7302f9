/* Reads past the end of a file of ten bytes. Each position is the one on MPICH 4.0.2 and 5.0.2. */
#include "../../../examples/common.h"

enum { PLAIN, IMMEDIATE, COLLECTIVE };

static MPI_File after_read(int form, MPI_Datatype unit, MPI_Datatype tile, MPI_Datatype item, int expected) {
    char data[4000];
    MPI_File file;
    MPI_Request request;
    MPI_Offset position;
    MPI_File_open(MPI_COMM_SELF, "ten", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_File_set_size(file, 10);
    MPI_File_set_view(file, 0, unit, tile, "native", MPI_INFO_NULL);
    if (form == PLAIN) MPI_File_read(file, data, 100, item, MPI_STATUS_IGNORE);
    if (form == COLLECTIVE) MPI_File_read_all(file, data, 100, item, MPI_STATUS_IGNORE);
    if (form == IMMEDIATE) MPI_File_iread(file, data, 100, item, &request), MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_File_get_position(file, &position);
    CHECK(position == expected, "the pointer is at %d, and not at %d", (int)position, expected);
    return file;
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_Datatype spaced;
    MPI_Type_create_resized(MPI_INT, 0, 8, &spaced);
    MPI_Type_commit(&spaced);
    MPI_File files[] = {
        after_read(PLAIN, MPI_INT, MPI_INT, MPI_INT, 2),
        after_read(PLAIN, MPI_BYTE, MPI_BYTE, MPI_BYTE, 10),
        after_read(COLLECTIVE, MPI_BYTE, MPI_BYTE, MPI_BYTE, 10),
        after_read(IMMEDIATE, MPI_BYTE, MPI_BYTE, MPI_BYTE, 100),
        after_read(PLAIN, MPI_INT, spaced, MPI_INT, 100),
        after_read(PLAIN, MPI_INT, MPI_INT, spaced, 100),
    };
    MPI_Offset bytes;
    MPI_File_write(files[0], &count, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_get_size(files[0], &bytes);
    CHECK(bytes == 14, "a write after half an item made %d bytes", (int)bytes);
    for (size_t at = 0; at < sizeof files / sizeof *files; at++) MPI_File_close(&files[at]);
    MPI_Finalize();
    return 0;
}
