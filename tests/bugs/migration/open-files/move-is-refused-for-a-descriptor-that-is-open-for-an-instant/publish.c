/* Writes temporary files and renames each, until the file `end` exists. */
#include "case.h"

int main(void) {
    char draft[300], result[300];
    int is_right = 1;
    begin();
    snprintf(result, sizeof result, "%s/result", getenv("TMPDIR"));
    puts("running");
    for (long step = 0; step % 100 || access("end", F_OK); step++) {
        snprintf(draft, sizeof draft, "%s/draft.%ld", getenv("TMPDIR"), step);
        int file = open(draft, O_WRONLY | O_CREAT | O_EXCL, 0644);
        is_right &= write(file, &step, sizeof step) == sizeof step;
        usleep(200);
        is_right &= !close(file) && !rename(draft, result);
    }
    return end(is_right, "a call failed");
}
