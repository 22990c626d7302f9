// The helper waits for a line, and then says which signal it would get.
#include "case.h"
static void test(void) {
  FILE *helper = popen("exec setpriv --pdeathsig KILL sh -c ': >begun; read line; exec setpriv --dump >settings'", "w");
  while (access("begun", F_OK)) usleep(1000);
  ready();
  must(fputs("\n", helper) >= 0 && !pclose(helper));
  expect(!system("grep -q 'Parent death signal: KILL' settings"), "its helper would outlive it");
}
