/* The program's own operation takes a lock, under which another thread communicates. */
#include <pthread.h>

#include "../../../examples/common.h"

#define WORLD MPI_COMM_WORLD
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_t first;
static _Atomic int stop;

static void add(void *left, void *right, int *count, MPI_Datatype *datatype) {
    (void)count, (void)datatype;
    CHECK(pthread_equal(pthread_self(), first), "the operation ran on another thread");
    char node[MPI_MAX_PROCESSOR_NAME];
    MPI_Get_processor_name(node, &(int){0});
    pthread_mutex_lock(&lock);
    *(int *)right += *(int *)left;
    pthread_mutex_unlock(&lock);
}

static void *communicate(void *unused) {
    for (int found; !stop; pause_for(0.001)) {
        pthread_mutex_lock(&lock);
        pause_for(0.0001);
        MPI_Iprobe(MPI_ANY_SOURCE, 0, WORLD, &found, MPI_STATUS_IGNORE);
        MPI_Sendrecv_replace(&found, 1, MPI_INT, 0, 0, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
        pthread_mutex_unlock(&lock);
    }
    return unused;
}

int main(int count, char **words) {
    int size, sum;
    MPI_Init_thread(&count, &words, MPI_THREAD_MULTIPLE, &(int){0});
    MPI_Comm_size(WORLD, &size);
    MPI_Op own;
    MPI_Op_create(add, 1, &own);
    pthread_t other;
    first = pthread_self();
    pthread_create(&other, NULL, communicate, NULL);
    for (int step = 0; step < 300; step++) {
        MPI_Allreduce(&step, &sum, 1, MPI_INT, own, WORLD);
        CHECK(sum == size * step, "the sum is %d", sum);
    }
    stop = 1;
    pthread_join(other, NULL);
    MPI_Finalize();
    return 0;
}
