/* Writes a file from the kernel's ring of performance events, as `perf record` does. */
#include <errno.h>
#include <fcntl.h>
#include <linux/perf_event.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { PAGE = 4096 };

int main(void) {
    struct perf_event_attr event = {
        .type = PERF_TYPE_SOFTWARE, .size = sizeof event, .config = PERF_COUNT_SW_DUMMY, .disabled = 1, .exclude_kernel = 1};
    char *ring = mmap(NULL, PAGE, PROT_READ, MAP_SHARED, syscall(SYS_perf_event_open, &event, 0, -1, -1, 0), 0);
    char *hole = mmap(NULL, PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), back[2 * PAGE];
    if (ring == MAP_FAILED) return perror("the ring"), 1;
    int file = open("samples", O_RDWR | O_CREAT, 0644);
    if (write(file, ring, PAGE) != PAGE || pwrite(file, ring, PAGE, PAGE) != PAGE) return perror("write"), 2;
    if (write(file, hole, PAGE) != -1 || errno != EFAULT) return 3;
    if (pread(file, back, sizeof back, 0) != sizeof back) return 4;
    return memcmp(back, ring, PAGE) || memcmp(back + PAGE, ring, PAGE) ? 5 : 0;
}
