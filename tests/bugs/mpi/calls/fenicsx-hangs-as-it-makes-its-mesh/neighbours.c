/* What DOLFINx does again and again as it makes a mesh: the ranks find out who sends to them (NBX,
   always with one tag), and exchange data on a graph communicator. An argument adds a barrier. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static int find_sources(int count, int *targets, int *sources) {
    MPI_Request send = MPI_REQUEST_NULL, barrier;
    int found = 0, is_sent = 0, is_done = 0;
    char out = 0, in;
    if (count) MPI_Issend(&out, 1, MPI_BYTE, *targets, 7, MPI_COMM_WORLD, &send);
    while (!is_done) {
        int is_there;
        MPI_Status status;
        MPI_Iprobe(MPI_ANY_SOURCE, 7, MPI_COMM_WORLD, &is_there, &status);
        if (is_there) {
            sources[found++] = status.MPI_SOURCE;
            MPI_Recv(&in, 1, MPI_BYTE, status.MPI_SOURCE, 7, MPI_COMM_WORLD, &status);
        }
        if (is_sent) {
            MPI_Test(&barrier, &is_done, &status);
        } else {
            MPI_Test(&send, &is_sent, &status);
            if (is_sent) MPI_Ibarrier(MPI_COMM_WORLD, &barrier);
        }
    }
    return found;
}

int main(int words, char **word) {
    int rank, size;
    MPI_Init(&words, &word);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (int round = 0; round < 60; round++) {
        int target = rank ^ (1 + round % (size - 1)), sources[64], got[64];
        int found = find_sources(1, &target, sources);
        if (found != 1 || sources[0] != target) {
            printf("round %d: rank %d finds %d neighbours, and has 1\n", round, rank, found);
            MPI_Abort(MPI_COMM_WORLD, 9);
        }
        MPI_Comm graph;
        MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, found, sources, MPI_UNWEIGHTED, 1, &target,
                                       MPI_UNWEIGHTED, MPI_INFO_NULL, 0, &graph);
        if (words > 1) MPI_Barrier(MPI_COMM_WORLD);
        MPI_Neighbor_alltoall(&rank, 1, MPI_INT, got, 1, MPI_INT, graph);
        MPI_Comm_free(&graph);
    }
    MPI_Finalize();
}
