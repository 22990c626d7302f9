/* What a program has told the kernel about its memory still holds after a move. */
#include "check.h"

static int has_flag(const void *start, const char *flag) {
    char line[8192], heading[32];
    sprintf(heading, "%lx-", (unsigned long)start);
    FILE *maps = fopen("/proc/self/smaps", "r");
    while (fgets(line, sizeof line, maps) && strncmp(line, heading, strlen(heading))) {}
    while (fgets(line, sizeof line, maps) && strncmp(line, "VmFlags:", 8)) {}
    fclose(maps);
    return strstr(line, flag) != NULL;
}

int main(void) {
    const int advice[] = {MADV_HUGEPAGE, MADV_DONTFORK, MADV_WIPEONFORK, MADV_DONTDUMP};
    const char *flags[] = {" hg", " dc", " wf", " dd", " lo"};
    char *pages = mmap(NULL, 5 * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    int is_taken[5];
    memset(pages, 1, 5 * 4096);
    for (int at = 0; at < 4; at++) is_taken[at] = madvise(pages + at * 4096, 4096, advice[at]) == 0;
    is_taken[4] = mlock(pages + 4 * 4096, 4096) == 0;
    for (say("ready"); running();) usleep(1000);
    CHECK(is_taken[1] && is_taken[2]);
    for (int at = 0; at < 5; at++) CHECK(has_flag(pages + at * 4096, flags[at]) == is_taken[at] && pages[at * 4096] == 1);
    say("ok");
}
