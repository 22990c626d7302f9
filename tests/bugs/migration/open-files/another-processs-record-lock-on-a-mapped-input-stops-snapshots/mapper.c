#include "case.h"
// Maps its table, and never locks anything.
static void test(void) {
  int file = open("table", O_RDONLY);
  char *table = mmap(0, 4, PROT_READ, MAP_PRIVATE, file, 0);
  must(table != MAP_FAILED && !close(file));
  ready();
  expect(!memcmp(table, "data", 4), "the table has changed");
}
