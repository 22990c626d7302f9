/* records LETTER RECORD: sizes `output` for 16 records, and fills them with the letter. Before that record it waits for gates/LETTER. */
#include "case.h"

int main(int count, char **words) {
    static char record[8192];
    char gate[64];
    MPI_File file;
    begin();
    memset(record, words[1][0], sizeof record);
    snprintf(gate, sizeof gate, "gates/%s", words[1]);
    MPI_File_open(MPI_COMM_WORLD, "output", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_File_set_size(file, 16 * sizeof record);
    for (int at = 0; at < 16; at++) {
        if (at == atoi(words[2])) {
            fprintf(stderr, "%s waits\n", words[1]);
            while (access(gate, F_OK)) usleep(20000);
        }
        MPI_File_write(file, record, sizeof record, MPI_CHAR, MPI_STATUS_IGNORE);
    }
    MPI_File_close(&file);
    return MPI_Finalize();
}
