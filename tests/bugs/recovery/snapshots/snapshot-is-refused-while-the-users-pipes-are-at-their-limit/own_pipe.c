/* Keeps a word in a pipe of its own until the file `end` exists, and then says what the pipe holds and takes. */
#include "case.h"

int main(void) {
    int ends[2];
    char word[16] = "";
    pipe(ends);
    write(ends[1], "kept", 4);
    int capacity = fcntl(ends[1], F_GETPIPE_SZ);
    begin();
    puts("running");
    while (access("end", F_OK)) usleep(20000);
    read(ends[0], word, sizeof word - 1);
    return end(!strcmp(word, "kept") && fcntl(ends[1], F_GETPIPE_SZ) == capacity, "the pipe has changed");
}
