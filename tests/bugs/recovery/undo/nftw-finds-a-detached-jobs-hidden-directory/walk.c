/* Prints every path below the working directory. */
#define _XOPEN_SOURCE 500
#include <ftw.h>
#include <stdio.h>

static int print(const char *path, const struct stat *status, int kind, struct FTW *place) { return puts(path) < 0; }

int main(void) { return nftw(".", print, 8, FTW_PHYS); }
