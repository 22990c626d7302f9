#include "case.h"
// Maps a file, and expects to see another process's update.
static void test(void) {
  int fd = open("index", O_RDONLY);
  volatile char *view = mmap(0, 1, PROT_READ, MAP_SHARED, fd, 0);
  must(view != MAP_FAILED && !close(fd));
  ready();
  sleep(2);
  expect(*view == '2', "the mapping shows %c after 2 was written", *view);
}
