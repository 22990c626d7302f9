/* Every rank gives each line of standard input to the shell, with its number in $R. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <string.h>
#include <fcntl.h>
#include <sys/mman.h>
int fds[99], n;
int main(void) {
    int rank, step = 0;
    char line[4096], command[4200];
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    setvbuf(stdout, NULL, _IOLBF, 0);
    for (;;) {
        if (rank == 0 && !fgets(line, sizeof line, stdin)) line[0] = 0;
        MPI_Request request;
        MPI_Ibcast(line, sizeof line, MPI_CHAR, 0, MPI_COMM_WORLD, &request);
        for (int done = 0; MPI_Test(&request, &done, MPI_STATUS_IGNORE), !done;) usleep(10000);
        if (!line[0]) break;
        snprintf(command, sizeof command, "export R=%d; %s", rank, line);
        char a[200], p[220];
        if (sscanf(line, "@open %s", a)) { sprintf(p, "%s.%d", a, rank); fds[n] = open(p, O_RDWR|O_CREAT|O_CLOEXEC, 0644); lseek(fds[n++], 0, SEEK_END); }
        else if (sscanf(line, "@write %s", a)) { strcat(a, "\n"); for (int i = 0; i < n; i++) if (write(fds[i], a, strlen(a)) < 0) perror("write"); }
        else if (sscanf(line, "@cd %s", a)) { if (chdir(a)) perror("cd"); }
        else system(command);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) printf("step %d done\n", ++step);
    }
    MPI_Finalize();
}
