/* Calls allreduce until the file `spawn` exists, spawns two children in west, and goes on until `stop` exists. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static void reduce_until(const char *file) {
    for (int found = 0; !found;) {
        found = !access(file, F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &found, 1, MPI_INT, MPI_LAND, MPI_COMM_WORLD);
    }
}

static void meet(MPI_Comm others, const char *role) {
    int one = 1, count;
    MPI_Allreduce(&one, &count, 1, MPI_INT, MPI_SUM, others);
    printf("%s met %d\n", role, count);
    MPI_Comm_disconnect(&others);
}

int main(int count, char **words) {
    MPI_Comm others;
    MPI_Info info;
    setvbuf(stdout, NULL, _IOLBF, 0);
    MPI_Init(&count, &words);
    MPI_Comm_get_parent(&others);
    if (others != MPI_COMM_NULL) return meet(others, "child"), MPI_Finalize();

    puts("ready");
    reduce_until("spawn");
    MPI_Info_create(&info);
    MPI_Info_set(info, "domain", "west");
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    int error = MPI_Comm_spawn(words[0], MPI_ARGV_NULL, 2, info, 0, MPI_COMM_WORLD, &others, MPI_ERRCODES_IGNORE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL);
    if (error) puts("parent was refused");
    else meet(others, "parent");
    reduce_until("stop");
    return MPI_Finalize();
}
