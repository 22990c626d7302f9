/* Rank 0 names the first file that has appeared in its directory by the time that another rank has joined. */
#include "case.h"
#include <linux/magic.h>
#include <sys/inotify.h>
#include <sys/vfs.h>

int main(void) {
    union { struct inotify_event event; char room[4096]; } first;
    struct statfs system;
    int ranks, events = inotify_init1(IN_NONBLOCK);
    begin();
    if (inotify_add_watch(events, ".", IN_CREATE) < 0 || statfs(".", &system)) return 1;
    puts("watching");
    do {
        usleep(20000);
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    } while (ranks < 2);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0 && read(events, &first, sizeof first) > 0) printf("found %s\n", first.event.name);
    if (rank == 1 && system.f_type != FUSE_SUPER_MAGIC) puts("direct");
    MPI_Finalize();
    return 0;
}
