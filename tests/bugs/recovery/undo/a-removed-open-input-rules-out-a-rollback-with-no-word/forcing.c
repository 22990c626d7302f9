/* Rank 1 reads a large input before the file `finish` exists, and again after. */
#include "case.h"

static long sum_of(int file) {
    static unsigned char bytes[1 << 16];
    long sum = 0;
    for (off_t at = 0, length; (length = pread(file, bytes, sizeof bytes, at)) > 0; at += length)
        for (int byte = 0; byte < length; byte++) sum += bytes[byte];
    return sum;
}

int main(int argc, char **argv) {
    begin();
    int file = rank == 1 ? open(argv[1], argc > 2 ? O_RDWR : O_RDONLY) : -1;
    long sum = sum_of(file);
    if (rank == 1) printf("read %ld\n", sum);
    while (access("finish", F_OK)) usleep(20000);
    return end(rank != 1 || (sum > 0 && sum_of(file) == sum), "the input has changed");
}
