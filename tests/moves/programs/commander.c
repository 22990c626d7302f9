/* Computes for two seconds, and then does little but run commands until a file `stop` appears. It exits with 7. */
#include "check.h"
#include <sys/resource.h>

int main(void) {
    MPI_Init(NULL, NULL);
    for (struct rusage usage = {0}; usage.ru_utime.tv_sec < 2; getrusage(RUSAGE_SELF, &usage))
        for (volatile int count = 0; count < 1000000; count++) {}
    for (int step = 0; access("stop", F_OK); step++) {
        CHECK(system("sleep 0.1") == 0);
        printf("step %d\n", step), fflush(stdout);
    }
    MPI_Finalize();
    return 7;
}
