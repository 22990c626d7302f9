/* Spawns one helper in east, which runs the argument and ends. The ranks then take steps until the file `finish` exists. */
#include "case.h"

int main(int count, char **words) {
    MPI_Comm other;
    MPI_Info where;
    begin();
    MPI_Comm_get_parent(&other);
    if (other != MPI_COMM_NULL) {
        MPI_Comm_disconnect(&other), MPI_Finalize();
        return system(words[1]) || puts("the helper ends") < 0;
    }
    MPI_Info_create(&where), MPI_Info_set(where, "domain", "east");
    MPI_Comm_spawn(words[0], words + 1, 1, where, 0, MPI_COMM_WORLD, &other, MPI_ERRCODES_IGNORE);
    MPI_Comm_disconnect(&other);
    for (int stop = 0; !stop; usleep(20000)) {
        stop = rank == 0 && !access("finish", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
    }
    return end(1, "");
}
