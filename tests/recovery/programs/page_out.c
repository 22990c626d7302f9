/* page_out: has the kernel reclaim what it can of the private memory of this host's agent, as it would for a rank
 * that grows. It needs root. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

int main(int argc, char **argv) {
  if (argc != 2) return 2;
  char line[4096];
  snprintf(line, sizeof line, "/proc/%s/smaps", argv[1]);
  FILE *maps = fopen(line, "r");
  int process = syscall(SYS_pidfd_open, atoi(argv[1]), 0);
  if (!maps || process < 0) return 1;
  unsigned long start = 0, end = 0, first, last, kilobytes, total = 0;
  while (fgets(line, sizeof line, maps)) {
    if (sscanf(line, "%lx-%lx ", &first, &last) == 2) start = first, end = last;
    if (sscanf(line, "LazyFree: %lu", &kilobytes) != 1 || kilobytes == 0) continue;
    struct iovec range = {(void *)start, end - start};
    if (syscall(SYS_process_madvise, process, &range, 1, MADV_PAGEOUT, 0) > 0) total += kilobytes;
  }
  printf("%lu kB\n", total);
  return total == 0;
}
