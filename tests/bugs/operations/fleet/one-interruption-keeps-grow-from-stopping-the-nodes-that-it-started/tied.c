/* Once the file `tie` exists, each rank listens on a socket, and so cannot move. */
#include "case.h"
#include <sys/socket.h>

int main(void) {
    begin();
    puts("running");
    for (int is_tied = 0;; MPI_Barrier(MPI_COMM_WORLD)) {
        for (double until = MPI_Wtime() + 0.1; MPI_Wtime() < until;) {}
        if (is_tied || access("tie", F_OK)) continue;
        is_tied = !listen(socket(AF_INET, SOCK_STREAM, 0), 1);
        if (is_tied) puts("tied");
    }
}
