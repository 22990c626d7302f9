/* Prints a line every 20 ms until the file `finish` exists. */
#include "case.h"

int main(void) {
    begin();
    for (; access("finish", F_OK); usleep(20000)) printf("rank %d runs\n", rank);
    return end(1, "");
}
