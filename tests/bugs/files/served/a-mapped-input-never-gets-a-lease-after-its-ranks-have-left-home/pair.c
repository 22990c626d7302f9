/* Two ranks read a mapped input before each exchange, and count the exchanges of each second. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
    int rank, file = open("table", O_RDONLY), stop = 0;
    MPI_Comm pair;
    MPI_Init(0, 0), MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &pair);
    volatile char *table = mmap(0, lseek(file, 0, SEEK_END), PROT_READ, MAP_PRIVATE, file, 0);
    (void)table[0], close(file);
    while (rank < 2 && !stop) {
        double until = MPI_Wtime() + 1;
        int count = 0;
        for (int is_over = 0; !is_over; count++) {
            (void)table[0], usleep(1000), is_over = MPI_Wtime() > until;
            MPI_Allreduce(MPI_IN_PLACE, &is_over, 1, MPI_INT, MPI_MAX, pair);
        }
        if (rank == 0) printf("rate %d\n", count), fflush(stdout), stop = !access("stop", F_OK);
        MPI_Bcast(&stop, 1, MPI_INT, 0, pair);
    }
    MPI_Barrier(MPI_COMM_WORLD), MPI_Finalize();
}
